/* The prediction of link time from its last measurement and the oscillator's drift. */
#ifndef ROKSTAD_ANCHOR_H
#define ROKSTAD_ANCHOR_H

#include "link.h"

/* The largest rate error of an oscillator. */
#define MAX_DRIFT_PPB 200000
/* The error of a time for which no bound is known. */
#define UNKNOWN_ERROR_US (MICROSECONDS << UNKNOWN_TIME_ERROR)

/* The difference between two clocks is within `[low_us, high_us]`. */
typedef struct {
    int64_t low_us, high_us;
} Offset;

/* At `local_us`, link time minus local time was within `error_us` of `offset_us`. */
typedef struct {
    int64_t local_us, offset_us, error_us;
} Point;

/* The offset grows by `drift_ppb`, which is measured from `base`. */
typedef struct {
    Point last, base;
    int64_t drift_ppb, drift_error_ppb;
} Anchor;

static inline Offset create_offset(int64_t offset_us, int64_t error_us) {
    return (Offset){offset_us - error_us, offset_us + error_us};
}

static inline int64_t get_midpoint(Offset offset) {
    return divide_floor(offset.low_us + offset.high_us, 2);
}

/* The least possible difference. */
static inline int64_t compute_distance(Offset a, Offset b) {
    return select_max(0, select_max(a.low_us - b.high_us, b.low_us - a.high_us));
}

/* The greatest possible difference. */
static inline int64_t compute_error(Offset offset, int64_t estimate_us) {
    return select_max(estimate_us - offset.low_us, offset.high_us - estimate_us);
}

static inline Offset compute_hull(Offset a, Offset b) {
    return (Offset){select_min(a.low_us, b.low_us), select_max(a.high_us, b.high_us)};
}

static inline Offset add_intervals(Offset a, Offset b) {
    return (Offset){a.low_us + b.low_us, a.high_us + b.high_us};
}

static inline int64_t round_seconds(int64_t time_us) {
    return divide_floor(time_us + MICROSECONDS / 2, MICROSECONDS);
}

/* The least `time_error` whose bound covers `error_us`. */
uint8_t classify_error(int64_t error_us);
/* The microseconds that any oscillator can gain or lose in `elapsed_us`. */
int64_t compute_max_drift(int64_t elapsed_us);
int64_t predict_offset(const Anchor *anchor, int64_t local_us);
/* The most that the error of `predict_offset` can grow in `elapsed_us`. */
int64_t bound_drift(const Anchor *anchor, int64_t elapsed_us);
/* Keeps only the drift, for a clock that has restarted. */
void reset_offset(Anchor *anchor, Offset measured, int64_t local_us);
/* Moves the offset no further than `measured` requires, and refines the drift. */
void add_measurement(Anchor *anchor, Offset measured, int64_t local_us);

#endif
