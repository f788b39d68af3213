/* Link time, from the local oscillator and the ends of beacons. Times are microseconds. */
#ifndef ROKSTAD_CLOCK_H
#define ROKSTAD_CLOCK_H

#include "link.h"

typedef struct {
    int64_t local_us, link_us;
} Instant;

/* It starts as zeros. */
typedef struct {
    /* The last beacon accepted, the last one refused, and the start of the drift estimate. */
    Instant accepted, proposed, anchor;
    int32_t drift_ppb;
    bool is_set, has_proposal, was_late;
} Clock;

int64_t convert_to_link_time(const Clock *clock, int64_t local_us);
int64_t convert_to_local_time(const Clock *clock, int64_t link_us);
/* Applies the end of an authentic beacon, and returns whether the clock now agrees with it. */
bool synchronize_clock(Clock *clock, Instant end, int32_t jitter_us);

#endif
