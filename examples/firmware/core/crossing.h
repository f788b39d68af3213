/* The detection of limit crossings, and the backoff of their alerts. */
#ifndef ROKSTAD_CROSSING_H
#define ROKSTAD_CROSSING_H

#include "flash.h"
#include "rate.h"

/* `second` and `beyond_second` start as NO_SECOND. */
typedef struct {
    /* The crossing's sample. `second` is NO_SECOND once it is cleared. */
    int64_t second, symbol;
    /* The start of the backoff, and the last sample that was beyond a limit. */
    int64_t backoff_second, beyond_second;
    int32_t rearm_seconds;
} Crossing;

void detect_crossing(Crossing *crossing, const Rate *rate, int64_t second, int64_t symbol);
/* Clears a crossing before the second `until`. */
void clear_crossing(Crossing *crossing, int64_t until);
/* The exponent `e` in `second`, where alert cells recur every `period` seconds. */
int compute_backoff_exponent(const Crossing *crossing, int64_t second, int64_t period);

#endif
