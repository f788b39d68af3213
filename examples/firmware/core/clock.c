#include "clock.h"

/* The divisor of `drift_ppb`. */
#define BILLION INT64_C(1000000000)
/* The largest drift of an oscillator. */
#define MAX_DRIFT_PPB INT64_C(200000)
/* The baseline of the drift estimate is halved when it exceeds this. */
#define MAX_BASELINE_US (600 * MICROSECONDS)
/* The error of a clock that the margin of a cell allows for. */
#define CLOCK_ERROR_US 500

/* Dividing in two steps avoids an overflow after years without a beacon. */
static int64_t compute_drift(int64_t elapsed_us, int64_t drift_ppb) {
    return elapsed_us / 1000 * drift_ppb / (BILLION / 1000);
}

static bool is_within_tolerance(int64_t error_us, int64_t elapsed_us, int32_t jitter_us) {
    int64_t drift_us = select_min(1000 + compute_drift(elapsed_us, MAX_DRIFT_PPB), 100000);
    return compute_magnitude(error_us) <= 2 * jitter_us + drift_us;
}

int64_t convert_to_link_time(const Clock *clock, int64_t local_us) {
    int64_t elapsed_us = local_us - clock->accepted.local_us;
    return clock->accepted.link_us + elapsed_us - compute_drift(elapsed_us, clock->drift_ppb);
}

int64_t convert_to_local_time(const Clock *clock, int64_t link_us) {
    int64_t elapsed_us = link_us - clock->accepted.link_us;
    return clock->accepted.local_us + elapsed_us + compute_drift(elapsed_us, clock->drift_ppb);
}

static bool confirm_step(Clock *clock, Instant end, int32_t jitter_us) {
    Instant proposed = clock->proposed;
    int64_t elapsed_us = end.link_us - proposed.link_us;
    int64_t error_us = end.local_us - proposed.local_us - elapsed_us;
    bool is_confirmed = clock->has_proposal && elapsed_us > 0 &&
                        is_within_tolerance(error_us, elapsed_us, jitter_us);
    clock->proposed = end;
    clock->has_proposal = true;
    if (is_confirmed) clock->anchor = proposed;
    return is_confirmed;
}

/* Whether a delay of `error_us` would move a packet out of its cell. */
static bool is_late(const Clock *clock, int64_t error_us, int64_t elapsed_us, int32_t jitter_us) {
    /* The jitter affects both beacons, and the drift estimate. */
    int64_t baseline_us = select_max(1, clock->accepted.link_us - clock->anchor.link_us);
    return error_us > 2 * jitter_us * (baseline_us + elapsed_us) / baseline_us + CLOCK_ERROR_US;
}

static void estimate_drift(Clock *clock, int32_t jitter_us) {
    int64_t baseline_us = clock->accepted.link_us - clock->anchor.link_us;
    int64_t gain_us = clock->accepted.local_us - clock->anchor.local_us - baseline_us;
    /* Jitter alone explains this much, and would dominate a short baseline. */
    int64_t noise_us = select_max(-2 * jitter_us, select_min(gain_us, 2 * jitter_us));
    int64_t drift_ppb = (gain_us - noise_us) * BILLION / select_max(baseline_us, 1);
    clock->drift_ppb = (int32_t)select_max(-MAX_DRIFT_PPB, select_min(drift_ppb, MAX_DRIFT_PPB));
    if (baseline_us > MAX_BASELINE_US) {
        clock->anchor.local_us += (baseline_us + gain_us) / 2;
        clock->anchor.link_us += baseline_us / 2;
    }
}

bool synchronize_clock(Clock *clock, Instant end, int32_t jitter_us) {
    int64_t error_us = convert_to_link_time(clock, end.local_us) - end.link_us;
    int64_t elapsed_us = end.link_us - clock->accepted.link_us;
    bool is_agreed = clock->is_set && is_within_tolerance(error_us, elapsed_us, jitter_us);
    /* A slightly late beacon can show drift or a delay, so only the second one counts. */
    clock->was_late =
        is_agreed && !clock->was_late && is_late(clock, error_us, elapsed_us, jitter_us);
    if (clock->was_late) {
        clock->proposed = end;
        clock->has_proposal = true;
        return false;
    }
    if (!is_agreed && !confirm_step(clock, end, jitter_us)) return false;
    clock->accepted = end;
    clock->is_set = true;
    clock->has_proposal = false;
    estimate_drift(clock, jitter_us);
    return true;
}
