#include "unverified_samples.h"

#include <string.h>

#include "nor_file.h"

/* The address of the clock mark in sector 0. */
#define CLOCK_MARK_ADDRESS 3600
/* A timestamp stays if it is certainly within this time of its sample. */
#define MAX_ERROR_US 900000
/* Two clocks agree unless they certainly differ by more than this. */
#define TOLERANCE_US 500000
/* The largest step of link time that a running gateway makes, plus the measurement error. */
#define MAX_LINK_STEP_US (5 * MICROSECONDS + MAX_ROUND_TRIP_US)
/* The `trusted_end` while the samples are stored with link time. */
#define NO_END (INT64_C(1) << 62)
/* A saved offset is rewritten at this age, or after a larger change. */
#define MAX_SAVED_AGE_SECONDS 60
#define MAX_UNSAVED_CHANGE_US 100000

/* The clock mark of docs/flash.md, in the machine's byte order. A `clock_id` of 0 means none. */
typedef struct {
    uint64_t clock_id;
    int64_t offset_us, start, trusted_end, stall_start, stall_seconds, other_stall_seconds;
    int64_t confirmed_count, system_offset_us, system_start, restart_end;
    uint8_t references[REFERENCES_BYTES];
} ClockMark;

/* The bounds of link time minus local time. */
typedef struct {
    int64_t low_us, high_us;
} Offset;

static ClockMark mark, saved_mark;
/* System time minus local time, and the second since which it has had that value. */
static int64_t system_offset_us, system_start = -NO_END;

static void save_mark(void) {
    if (!memcmp(&mark, &saved_mark, sizeof mark)) return;
    uint8_t bytes[sizeof mark + 4];
    memcpy(bytes, &mark, sizeof mark);
    store_little_endian(bytes + sizeof mark, update_crc(0, bytes, sizeof mark) & CHECKSUM_MASK, 4);
    if (!mark.clock_id) memset(bytes, 0xFF, sizeof bytes);
    overwrite_nor(CLOCK_MARK_ADDRESS, bytes, sizeof bytes);
    saved_mark = mark;
}

static void clear_clock_mark(void) {
    mark = (ClockMark){0};
    save_mark();
}

static void create_mark(uint64_t clock_id, int64_t start, int64_t offset_us,
                        const uint8_t *references) {
    mark = (ClockMark){.clock_id = clock_id, .offset_us = offset_us, .start = start,
                       .trusted_end = NO_END, .system_offset_us = system_offset_us,
                       .system_start = system_start, .restart_end = -NO_END};
    memcpy(mark.references, references, REFERENCES_BYTES);
}

static bool has_unverified_samples(void) { return mark.clock_id && mark.restart_end != NO_END; }

/* Whether the mark's offset is only for comparison, since no sample from its start has used it. */
static bool is_saved_offset(void) { return mark.restart_end != -NO_END; }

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
        system_offset_us = mark.system_offset_us;
        system_start = mark.system_start;
        unstamp_unverified_samples(flash);
        if (flash->clock_id == clock_id) record_stall(get_open_end(flash) - 1, second + 1);
        return is_saved_offset() ? 0 : mark.offset_us;
    }
    if (mark.trusted_end != NO_END) unstamp_unverified_samples(flash);
    if (flash->clock_id == mark.clock_id) {
        stamp_samples_before(flash, mark.trusted_end, compute_shift(mark.offset_us));
    }
    clear_clock_mark();
    return 0;
}

void add_unverified_sample(uint64_t clock_id, int64_t start, int64_t offset_us,
                           const uint8_t *references, int64_t confirmed_count) {
    if (has_unverified_samples()) return;
    create_mark(clock_id, start, offset_us, references);
    mark.confirmed_count = confirmed_count;
    save_mark();
}

void save_offset(uint64_t clock_id, int64_t second, const RadioClock *clock) {
    if (mark.restart_end == NO_END && second - mark.start < MAX_SAVED_AGE_SECONDS &&
        compute_magnitude(clock->offset_us - mark.offset_us) <= MAX_UNSAVED_CHANGE_US &&
        mark.system_offset_us == system_offset_us) {
        return;
    }
    create_mark(clock_id, second, clock->offset_us, clock->confirmed_references);
    mark.trusted_end = second;
    mark.restart_end = NO_END;
    save_mark();
}

void record_restart(int64_t start, int64_t end) {
    if (mark.restart_end != NO_END) return;
    mark.system_offset_us = system_offset_us;
    mark.system_start = system_start = select_min(system_start, start);
    mark.restart_end = end;
    save_mark();
}

static bool has_system_step(void) { return mark.clock_id && mark.system_start > mark.start; }

void record_stall(int64_t start, int64_t end) {
    /* The start-up of a process, until `restart_end`, is part of its downtime. */
    if (!has_unverified_samples() || end <= mark.restart_end) return;
    int64_t shorter_seconds = select_min(mark.stall_seconds, end - start);
    mark.other_stall_seconds = select_max(mark.other_stall_seconds, shorter_seconds);
    if (end - start > mark.stall_seconds) {
        mark.stall_start = start;
        mark.stall_seconds = end - start;
    }
    save_mark();
}

static int64_t compute_distance(Offset offset, int64_t other_us) {
    return select_max(0, select_max(offset.low_us - other_us, other_us - offset.high_us));
}

static bool is_drift(int64_t end, int64_t change_us) {
    return compute_magnitude(change_us) <= (end - mark.start) * MAX_DRIFT_PPM + MAX_ROUND_TRIP_US;
}

/* Whether the change to `offset` is negligible, or slow enough for drift. */
static bool is_steady(int64_t end, Offset offset) {
    bool is_close = mark.offset_us - offset.low_us <= MAX_ERROR_US &&
                    offset.high_us - mark.offset_us <= MAX_ERROR_US;
    return is_close || is_drift(end, offset.low_us - mark.offset_us);
}

/* Whether a system clock that agreed with link time has stepped as after a pause. */
static bool is_corrected_pause(int64_t end, int64_t offset_us) {
    int64_t step_us = offset_us - mark.system_offset_us;
    bool had_agreed = compute_magnitude(mark.system_offset_us - mark.offset_us) <= TOLERANCE_US;
    return had_agreed && step_us > MAX_ERROR_US && !is_drift(end, step_us);
}

void record_system_offset(int64_t second, int64_t offset_us) {
    if (compute_magnitude(offset_us - system_offset_us) <= MAX_CORRECTION_US) return;
    system_offset_us = offset_us;
    system_start = second;
    if (!has_unverified_samples()) return;
    if (is_corrected_pause(second, offset_us)) mark.trusted_end = mark.start;
    mark.system_offset_us = offset_us;
    mark.system_start = second;
    save_mark();
}

/* Whether an interval of `duration_seconds` can contain a forward jump to `offset`. */
static bool is_jump_possible(Offset offset, int64_t duration_seconds) {
    int64_t jump_us = mark.offset_us - offset.low_us;
    return jump_us > 0 && duration_seconds >= select_max(compute_shift(jump_us) - 1, 1);
}

static bool is_jump_possible_in_downtime(Offset offset) {
    return is_saved_offset() && is_jump_possible(offset, mark.restart_end - mark.start);
}

/* Whether only the longest stall can contain a forward jump to `offset`. */
static bool is_jump(Offset offset) {
    return is_jump_possible(offset, mark.stall_seconds) &&
           !is_jump_possible(offset, mark.other_stall_seconds) &&
           !is_jump_possible_in_downtime(offset);
}

static bool has_references(const uint8_t *references) { return load_big_endian(references, 8); }

/* Sets `change_us` for one reference of the mark, or returns false if `clock` lacks its id. */
static bool measure_offset_change(const uint8_t *earlier, const RadioClock *clock,
                                  int64_t *change_us) {
    for (int index = 0; index < REFERENCES_BYTES; index += REFERENCE_BYTES) {
        const uint8_t *later = clock->references + index;
        if (!load_big_endian(earlier, 8) || memcmp(earlier, later, 8)) continue;
        *change_us = (int64_t)(load_big_endian(later + 8, 8) - load_big_endian(earlier + 8, 8));
        return true;
    }
    return false;
}

/* Sets `step_us` to the lower median of the references' changes, since a pause of a reference's
 * machine only increases its change. Returns false if the mark and `clock` share no reference. */
static bool measure_link_step(const RadioClock *clock, int64_t *step_us) {
    int64_t sorted_us[REFERENCES_BYTES / REFERENCE_BYTES], change_us;
    int count = 0;
    for (int index = 0; index < REFERENCES_BYTES; index += REFERENCE_BYTES) {
        if (!measure_offset_change(mark.references + index, clock, &change_us)) continue;
        int rank = count++;
        for (; rank && sorted_us[rank - 1] > change_us; rank--) {
            sorted_us[rank] = sorted_us[rank - 1];
        }
        sorted_us[rank] = change_us;
    }
    if (count) *step_us = sorted_us[(count - 1) / 2];
    return count;
}

/* What the measured offset would be if link time had not stepped since the mark. */
static Offset subtract_link_step(int64_t end, const RadioClock *clock) {
    Offset offset = {clock->low_us, clock->high_us}, unchanged = {mark.offset_us, mark.offset_us};
    int64_t change_us = offset.low_us - mark.offset_us, step_us;
    if (measure_link_step(clock, &step_us)) {
        Offset local = {offset.low_us - step_us, offset.high_us - step_us};
        if (compute_magnitude(step_us) > MAX_CORRECTION_US && is_steady(end, local)) return local;
        if (!is_drift(end, step_us)) return local;
    } else if (!is_jump(offset)) {
        /* Every machine that link time comes from has rebooted, and has set its clock again. */
        bool is_reset = has_references(mark.references) && has_references(clock->references) &&
                        !has_system_step();
        if (compute_magnitude(change_us) <= MAX_LINK_STEP_US || is_reset) return unchanged;
    }
    /* The local clock cannot decrease the offset without a stall. */
    bool is_step_back =
        -MAX_REPEATED_SECONDS * MICROSECONDS <= change_us && change_us < 0 && !mark.stall_seconds;
    return is_step_back ? unchanged : offset;
}

void record_contradiction(int64_t end, const RadioClock *clock) {
    if (has_unverified_samples() && !is_steady(end, subtract_link_step(end, clock))) {
        mark.trusted_end = mark.start;
    }
    save_mark();
}

void unstamp_unverified_samples(Flash *flash) {
    bool has_stamped_run = flash->clock_id == LINK_CLOCK_ID && flash->first_second != NO_SECOND;
    if (!mark.clock_id || is_saved_offset() || !has_stamped_run) return;
    int64_t shift_seconds = compute_shift(mark.offset_us);
    mark.trusted_end = select_min(mark.trusted_end, get_open_end(flash) - shift_seconds);
    save_mark();
    unstamp_samples(flash, mark.clock_id, mark.start, shift_seconds);
}

/* Stamps the samples before `limit` for a clock that has drifted to `offset` by `end`. */
static void stamp_steady_samples(Flash *flash, int64_t end, Offset offset, int64_t limit) {
    int64_t drift_us = offset.low_us - mark.offset_us, magnitude_us = compute_magnitude(drift_us);
    int64_t shift_seconds = compute_shift(mark.offset_us), error_us = MICROSECONDS / 2;
    if (is_drift(end, drift_us) && compute_distance(offset, mark.offset_us) > error_us) {
        for (; error_us < magnitude_us; error_us += MICROSECONDS) {
            int64_t part_end = mark.start + (end - mark.start) * error_us / magnitude_us;
            stamp_samples_before(flash, select_min(part_end, limit), shift_seconds);
            shift_seconds += drift_us > 0 ? 1 : -1;
        }
    }
    stamp_samples_before(flash, limit, shift_seconds);
}

/* Stamps the samples after a restart, if their share of the drift exceeds half a second. */
static void stamp_restarted_samples(Flash *flash, int64_t end, Offset offset) {
    int64_t drift_us = offset.low_us - mark.offset_us;
    if (!is_drift(end, drift_us)) return;
    int64_t duration_seconds = end - mark.restart_end;
    int64_t last_us = (offset.low_us + offset.high_us) / 2;
    int64_t share_us = drift_us * duration_seconds / (end - mark.start);
    if (compute_magnitude(share_us) <= TOLERANCE_US) return;
    /* These samples were taken on whole local seconds, so their offset is rounded. */
    int64_t first_us = last_us - share_us, direction = share_us > 0 ? 1 : -1;
    int64_t last_shift = compute_shift(last_us);
    for (int64_t shift = compute_shift(first_us); shift != last_shift; shift += direction) {
        int64_t change_us = shift * MICROSECONDS + direction * MICROSECONDS / 2 - first_us;
        int64_t part_end = mark.restart_end + duration_seconds * change_us / share_us;
        stamp_samples_before(flash, part_end, shift);
    }
}

void resolve_samples(Flash *flash, int64_t end, const RadioClock *clock, bool has_early_line) {
    if (!has_unverified_samples()) return;
    Offset offset = {clock->low_us, clock->high_us}, local = subtract_link_step(end, clock);
    int64_t shift_seconds = compute_shift(mark.offset_us);
    int64_t confirmed_end = mark.start + mark.confirmed_count, gateway_change_us;
    /* The second since which the system clock has agreed with the new link time. */
    int64_t agreed_start = NO_END;
    if (compute_distance(offset, mark.system_offset_us) <= TOLERANCE_US) {
        agreed_start = select_max(mark.system_start, confirmed_end);
    }
    if (is_saved_offset() &&
        (is_steady(end, offset) || is_steady(end, local) || end <= mark.restart_end)) {
        /* The clock had no fault since the restart. An agreeing system clock rules out drift. */
        int64_t drift_end = select_min(agreed_start, end);
        if (drift_end > mark.restart_end) stamp_restarted_samples(flash, drift_end, offset);
    } else if (is_steady(end, offset)) {
        stamp_steady_samples(flash, end, offset, end);
    } else if (is_steady(end, local)) {
        /* After a longer step back, the earlier time would leave no second for new samples. */
        if (local.low_us - offset.low_us <= MAX_REPEATED_SECONDS * MICROSECONDS) {
            /* The reply to the last sample had the new time. */
            stamp_steady_samples(flash, end, local, select_min(agreed_start, end - 1));
        }
        if (offset.low_us > local.low_us && !has_references(clock->references) &&
            end <= mark.trusted_end) {
            /* The step may instead be a pause of the clock, adjacent to the last sample. */
            abandon_samples(flash, end);
        }
    } else if (is_jump(local)) {
        stamp_samples_before(flash, mark.stall_start + 1, shift_seconds);
        if (mark.offset_us - local.low_us > MAX_LINK_STEP_US) {
            abandon_samples(flash, mark.stall_start + mark.stall_seconds - 1);
        }
    } else {
        if (measure_offset_change(mark.references, clock, &gateway_change_us) &&
            compute_magnitude(gateway_change_us) <= TOLERANCE_US) {
            /* The gateway did not pause together with this machine. */
            stamp_samples_before(flash, confirmed_end, shift_seconds);
        }
        /* An early line may have been written in the pause. */
        int64_t lost_end = has_early_line ? end + 1 : end;
        if (is_jump_possible_in_downtime(local)) {
            /* The samples after the last interval that is long enough follow the jump. */
            if (!is_jump_possible(local, mark.stall_seconds)) {
                lost_end = mark.start;
            } else if (!is_jump_possible(local, mark.other_stall_seconds)) {
                lost_end = mark.stall_start + mark.stall_seconds - 1;
            }
        }
        abandon_samples(flash, has_system_step() ? select_min(agreed_start, lost_end) : lost_end);
    }
    clear_clock_mark();
}
