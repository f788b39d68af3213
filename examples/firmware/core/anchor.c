#include "anchor.h"

/* The largest difference between an oscillator's measured rate and its later mean rate. */
#define MAX_WANDER_PPB 2000
/* Link time's own corrections add this much to the error of each measurement. */
#define JITTER_US 20000
/* The drift is measured anew after this time, so that it follows the seasons. */
#define MAX_BASELINE_US (2 * 86400 * MICROSECONDS)

static int64_t scale_time(int64_t elapsed_us, int64_t rate_ppb) {
    return divide_floor(divide_floor(elapsed_us, 1000) * rate_ppb, 1000000);
}

static int64_t compute_rate(int64_t change_us, int64_t elapsed_us) {
    return divide_floor(change_us * 1000000, elapsed_us / 1000);
}

uint8_t classify_error(int64_t error_us) {
    int64_t seconds = select_max(error_us - 1, 0) / MICROSECONDS;
    return (uint8_t)select_min(count_bits((uint64_t)seconds), UNKNOWN_TIME_ERROR);
}

int64_t compute_max_drift(int64_t elapsed_us) {
    return scale_time(compute_magnitude(elapsed_us), MAX_DRIFT_PPB);
}

int64_t predict_offset(const Anchor *anchor, int64_t local_us) {
    return anchor->last.offset_us + scale_time(local_us - anchor->last.local_us, anchor->drift_ppb);
}

int64_t bound_drift(const Anchor *anchor, int64_t elapsed_us) {
    return scale_time(compute_magnitude(elapsed_us), anchor->drift_error_ppb + MAX_WANDER_PPB);
}

void reset_offset(Anchor *anchor, Offset measured, int64_t local_us) {
    int64_t offset_us = get_midpoint(measured);
    anchor->last = anchor->base = (Point){local_us, offset_us, compute_error(measured, offset_us)};
}

void add_measurement(Anchor *anchor, Offset measured, int64_t local_us) {
    Point base = anchor->base;
    int64_t offset_us = predict_offset(anchor, local_us), midpoint_us = get_midpoint(measured);
    offset_us = select_max(measured.low_us, select_min(offset_us, measured.high_us));
    anchor->last = (Point){local_us, offset_us, compute_error(measured, offset_us)};
    int64_t baseline_us = select_max(local_us - base.local_us, MICROSECONDS);
    Offset expected = create_offset(base.offset_us + scale_time(baseline_us, anchor->drift_ppb),
                                    base.error_us + bound_drift(anchor, baseline_us));
    if (compute_distance(measured, expected) > 2 * JITTER_US) {
        /* Either a clock has stepped, or the drift is wrong. */
        anchor->drift_error_ppb = MAX_DRIFT_PPB + compute_magnitude(anchor->drift_ppb);
        anchor->base = anchor->last;
        return;
    }
    int64_t error_us = base.error_us + compute_error(measured, midpoint_us) + 2 * JITTER_US;
    int64_t error_ppb = compute_rate(error_us, baseline_us);
    bool is_complete = baseline_us >= MAX_BASELINE_US;
    if (is_complete || error_ppb < select_min(anchor->drift_error_ppb, MAX_DRIFT_PPB)) {
        anchor->drift_ppb = compute_rate(midpoint_us - base.offset_us, baseline_us);
        anchor->drift_error_ppb = error_ppb;
    }
    if (is_complete) anchor->base = anchor->last;
}
