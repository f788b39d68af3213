/* The datagrams of docs/reference/devices.md and the time transfer of docs/reference/time.md, in place of a radio. */
#ifndef ROKSTAD_UDP_RADIO_H
#define ROKSTAD_UDP_RADIO_H

#include "sensor.h"
#include "timeline.h"

/* A subscription is repeated at this interval, until it has a reply or the timeout. */
#define RETRY_INTERVAL_US 100000
#define REPLY_TIMEOUT_US 400000

void open_radio(const Provisioning *own, const char *host, const char *port);
/* Forgets the earlier subscriptions and their reply. */
void start_round_trip(void);
void send_subscription(int64_t now_us, const SensorTime *time);
/* Waits up to `timeout_ms` for one datagram. */
void poll_radio(int timeout_ms);
/* The result of the round trip, or NULL while it has no reply. */
const Measurement *get_measurement(void);
/* Passes `sensor` the beacons that have ended by the link time `link_us`. */
void deliver_beacons(Sensor *sensor, int64_t link_us);

#endif
