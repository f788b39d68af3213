#include "unverified_samples.h"

#include <string.h>

#include "nor_file.h"

/* The address of the clock mark in sector 0. */
#define CLOCK_MARK_ADDRESS 4000
/* A timestamp stays if it is certainly within this time of its sample. */
#define MAX_ERROR_US 900000
/* The largest step of link time that a running gateway makes, plus the measurement error. */
#define MAX_LINK_STEP_US (5 * MICROSECONDS + MAX_ROUND_TRIP_US)
/* The `trusted_end` while the samples are stored with link time. */
#define NO_END (INT64_C(1) << 62)

/* The clock mark of docs/flash.md, in the machine's byte order. A `clock_id` of 0 means none. */
typedef struct {
    uint64_t clock_id;
    int64_t offset_us, start, trusted_end, stall_start, stall_seconds, other_stall_seconds;
} ClockMark;

static ClockMark mark, saved_mark;

static void save_mark(void) {
    if (!memcmp(&mark, &saved_mark, sizeof mark)) return;
    uint8_t bytes[sizeof mark + 4];
    memcpy(bytes, &mark, sizeof mark);
    store_little_endian(bytes + sizeof mark, update_crc(0, bytes, sizeof mark) & CHECKSUM_MASK, 4);
    if (!mark.clock_id) memset(bytes, 0xFF, sizeof bytes);
    overwrite_nor(CLOCK_MARK_ADDRESS, bytes, sizeof bytes);
    saved_mark = mark;
}

int64_t compute_shift(int64_t offset_us) {
    return divide_floor(offset_us + MICROSECONDS / 2, MICROSECONDS);
}

int64_t resume_clock_mark(Flash *flash, uint64_t clock_id, int64_t second) {
    uint8_t bytes[sizeof mark + 4];
    read_nor(CLOCK_MARK_ADDRESS, bytes, sizeof bytes);
    uint32_t checksum = update_crc(0, bytes, sizeof mark) & CHECKSUM_MASK;
    if (checksum != load_little_endian(bytes + sizeof mark, 4)) return 0;
    memcpy(&mark, bytes, sizeof mark);
    saved_mark = mark;
    if (mark.clock_id == clock_id) {
        unstamp_unverified_samples(flash);
        if (flash->clock_id == clock_id) record_stall(get_open_end(flash) - 1, second + 1);
        return mark.offset_us;
    }
    if (flash->clock_id == mark.clock_id) {
        stamp_samples_before(flash, mark.trusted_end, compute_shift(mark.offset_us));
    }
    clear_clock_mark();
    return 0;
}

void add_unverified_sample(uint64_t clock_id, int64_t second, int64_t offset_us) {
    if (!mark.clock_id) mark = (ClockMark){clock_id, offset_us, second, NO_END, 0, 0, 0};
    save_mark();
}

void record_stall(int64_t start, int64_t end) {
    if (!mark.clock_id) return;
    int64_t shorter_seconds = select_min(mark.stall_seconds, end - start);
    mark.other_stall_seconds = select_max(mark.other_stall_seconds, shorter_seconds);
    if (end - start > mark.stall_seconds) {
        mark.stall_start = start;
        mark.stall_seconds = end - start;
    }
    save_mark();
}

static bool is_close(const RadioClock *clock) {
    return mark.offset_us - clock->low_us <= MAX_ERROR_US &&
           clock->high_us - mark.offset_us <= MAX_ERROR_US;
}

static bool is_drift(int64_t end, const RadioClock *clock) {
    int64_t max_drift_us = (end - mark.start) * MAX_DRIFT_PPM;
    return compute_magnitude(clock->low_us - mark.offset_us) <= max_drift_us + MAX_ROUND_TRIP_US;
}

/* Whether a step of link time is plausible. The local clock cannot decrease the offset without a
 * stall. */
static bool is_link_step(const RadioClock *clock) {
    int64_t step_us = clock->low_us - mark.offset_us;
    int64_t max_decrease_us =
        mark.stall_seconds ? MAX_LINK_STEP_US : MAX_REPEATED_SECONDS * MICROSECONDS;
    return -max_decrease_us <= step_us && step_us <= MAX_LINK_STEP_US;
}

void record_contradiction(int64_t end, const RadioClock *clock) {
    if (mark.clock_id && !is_link_step(clock) && !is_drift(end, clock)) {
        mark.trusted_end = mark.start;
    }
    save_mark();
}

void unstamp_unverified_samples(Flash *flash) {
    bool has_stamped_run = flash->clock_id == LINK_CLOCK_ID && flash->first_second != NO_SECOND;
    if (!mark.clock_id || !has_stamped_run) return;
    int64_t shift_seconds = compute_shift(mark.offset_us);
    mark.trusted_end = select_min(mark.trusted_end, get_open_end(flash) - shift_seconds);
    save_mark();
    unstamp_samples(flash, mark.clock_id, mark.start, shift_seconds);
}

void resolve_samples(Flash *flash, int64_t end, const RadioClock *clock) {
    if (!mark.clock_id) return;
    int64_t shift_seconds = compute_shift(mark.offset_us), step_us = clock->low_us - mark.offset_us;
    int64_t min_error_us = select_max(step_us, mark.offset_us - clock->high_us);
    /* A forward jump looks like a stall of about its length. */
    int64_t jump_seconds = select_max(compute_shift(-step_us) - 1, 1);
    if (is_close(clock) && !(is_drift(end, clock) && min_error_us > MICROSECONDS / 2)) {
        stamp_samples_before(flash, end, shift_seconds);
    } else if (is_drift(end, clock)) {
        int64_t drift_us = compute_magnitude(step_us);
        for (int64_t error_us = MICROSECONDS / 2; error_us < drift_us; error_us += MICROSECONDS) {
            int64_t part_end = mark.start + (end - mark.start) * error_us / drift_us;
            stamp_samples_before(flash, part_end, shift_seconds);
            shift_seconds += step_us > 0 ? 1 : -1;
        }
        stamp_samples_before(flash, end, shift_seconds);
    } else if (step_us < 0 && mark.other_stall_seconds < jump_seconds &&
               jump_seconds <= mark.stall_seconds) {
        stamp_samples_before(flash, mark.stall_start + 1, shift_seconds);
        if (!is_link_step(clock)) abandon_samples(flash, mark.stall_start + mark.stall_seconds - 1);
    } else if (is_link_step(clock)) {
        stamp_samples_before(flash, select_min(end - 1, mark.trusted_end), shift_seconds);
        if (step_us > 0 && end <= mark.trusted_end) {
            /* Without an outage, a pause of the clock is adjacent to the last sample. */
            abandon_samples(flash, end);
        }
    } else {
        abandon_samples(flash, end);
    }
    clear_clock_mark();
}

void clear_clock_mark(void) {
    mark = (ClockMark){0};
    save_mark();
}
