/* The datagrams of docs/devices.md and the time transfer of docs/time.md, in place of a radio. */
#ifndef ROKSTAD_UDP_RADIO_H
#define ROKSTAD_UDP_RADIO_H

#include "local_clock.h"
#include "sensor.h"

/* A slower time reply is ignored. */
#define MAX_ROUND_TRIP_US 400000
/* A larger correction of the clock needs two replies. */
#define MAX_CORRECTION_US 300000
/* The largest rate error of an oscillator. */
#define MAX_DRIFT_PPM 200
/* The largest rate error of a monotonic clock, which a time daemon may be slewing. */
#define MAX_SLEW_PERCENT 10
/* The size of one clock reference, and of all those in a time reply. */
#define REFERENCE_BYTES 16
#define REFERENCES_BYTES (4 * REFERENCE_BYTES)

/* Offsets are link time minus monotonic time. Other times are monotonic. */
typedef struct {
    /* A lower bound, which is valid if `is_confirmed`. */
    int64_t offset_us;
    /* The bounds of the newest measurement. */
    int64_t low_us, high_us;
    /* The newest subscription, that of the newest proposal, and the gateway's last datagram. */
    int64_t sent_us, contradicted_us, contact_us;
    /* When the nodes had last verified the time that the clock was confirmed by. */
    int64_t voted_us;
    /* The clock references of the newest measurement, and of the last one that confirmed the
     * clock. They are zero if the reply had none. */
    uint8_t references[REFERENCES_BYTES], confirmed_references[REFERENCES_BYTES];
    bool is_confirmed, is_contradicted, has_reply;
} RadioClock;

/* A nonzero id of the monotonic clock. It is random if the system has no boot id. */
uint64_t derive_clock_id(void);
uint64_t draw_random_bits(void);

void open_radio(const Provisioning *own, const char *host, const char *port);
/* Renews the subscription, which starts a round trip. */
void send_subscription(void);
/* Waits up to `timeout_ms` for one datagram. */
void poll_radio(int timeout_ms);
const RadioClock *get_radio_clock(void);
/* Passes `sensor` the beacons that have ended by the link time `link_us`. */
void deliver_beacons(Sensor *sensor, int64_t link_us);

#endif
