/* The datagrams of docs/devices.md and the time transfer of docs/time.md, in place of a radio. */
#ifndef ROKSTAD_UDP_RADIO_H
#define ROKSTAD_UDP_RADIO_H

#include "sensor.h"

int64_t read_monotonic_us(void);
uint64_t draw_random_bits(void);

void open_radio(const Provisioning *own, const char *host, const char *port);
/* Renews the subscription, and waits up to `timeout_ms` for one datagram. */
void poll_radio(int timeout_ms);
/* Gets link time minus monotonic time. Returns false while it is unknown or contradicted. */
bool get_link_offset(int64_t *offset_us);
/* Passes `sensor` the beacons that have ended by the link time `link_us`. */
void deliver_beacons(Sensor *sensor, int64_t link_us);

#endif
