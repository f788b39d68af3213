/* The timing of cells. Times are microseconds of link time. */
#ifndef ROKSTAD_SCHEDULE_H
#define ROKSTAD_SCHEDULE_H

#include "beacon.h"

/* A beacon's grants lie within this many seconds. */
#define GRANT_SECONDS 16
/* The start of a slot that does not exist. */
#define NO_SLOT INT64_MIN

/* The start and the maximum size of a packet. */
typedef struct {
    int64_t start_us;
    int32_t size;
} Slot;

/* The first free microsecond of each second, counted from the beacon's second. */
typedef struct {
    int32_t offsets_us[GRANT_SECONDS];
} Cursors;

/* The time on air of a packet of `size` bytes. */
int64_t compute_duration(const Provisioning *own, int32_t size);
/* The end of the received copy of `beacon`. */
int64_t compute_beacon_end(const Provisioning *own, const Beacon *beacon);
Slot find_periodic_slot(const Provisioning *own, const Beacon *beacon, int64_t second);
Slot find_alert_slot(const Provisioning *own, const Beacon *beacon, int64_t second);
/* Allocates the next grant's cell. `cursors` starts as zeros. */
Slot allocate_slot(const Provisioning *own, const Beacon *beacon, Cursors *cursors, int64_t end,
                   int32_t size);
/* Allocates the cells of the roll call, and returns the own one. */
Slot allocate_roll_call(const Provisioning *own, const Beacon *beacon, Cursors *cursors);

#endif
