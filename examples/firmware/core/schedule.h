/* The timing of cells. Times are microseconds of link time. */
#ifndef ROKSTAD_SCHEDULE_H
#define ROKSTAD_SCHEDULE_H

#include "grants.h"

/* The start of a slot that does not exist. */
#define NO_SLOT INT64_MIN

/* The start and the maximum size of a packet. */
typedef struct {
    int64_t start_us;
    int32_t size;
} Slot;

/* The first free microsecond within each second from the beacon's on. */
typedef struct {
    int32_t offsets_us[GRANT_SECONDS];
} Cursors;

/* The airtime that the duty cycle had left at the start of the second `since`. */
typedef struct {
    int64_t airtime_us, since;
} DutyCredit;

/* The time on air of a packet of `size` bytes. */
int64_t compute_duration(const Provisioning *own, int32_t size);
/* The end of the received copy of `beacon`. */
int64_t compute_beacon_end(const Provisioning *own, const Beacon *beacon);
/* The slot of `standing` in `second`, which exists if an own block ends with that second. */
Slot find_standing_slot(const Provisioning *own, const StandingGrant *standing, int64_t second);
/* `p`, the period of the seconds that have alert cells. */
int64_t compute_alert_period(const Provisioning *own);
/* `q`, or 0 if `second` has no alert cells. */
int count_alert_cells(const Provisioning *own, int32_t address_count, int64_t second);
/* The slot of the alert cell that starts `cell_count` cells before the end of `second`. */
Slot locate_alert_slot(const Provisioning *own, int64_t second, int64_t cell_count);
/* Allocates the next grant's cell. `cursors` starts as zeros. */
Slot allocate_slot(const Provisioning *own, const Beacon *beacon, Cursors *cursors,
                   const Grant *grant);
/* Charges a packet of `size` bytes in `second`. Returns false if it must be dropped. */
bool consume_credit(const Provisioning *own, DutyCredit *credit, int64_t second, int32_t size);

#endif
