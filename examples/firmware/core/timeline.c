#include "timeline.h"

#include <string.h>

/* The flash's `clock_id` of the timeline. */
#define TIMELINE_ID 1
/* A larger correction is a step, which a vote must confirm. */
#define MAX_CORRECTION_US 300000
/* The saved anchor is replaced at this age, and after a larger change of the timeline. */
#define MAX_SAVED_AGE_SECONDS 60
#define MAX_UNSAVED_CHANGE_US 50000
/* The bounds of the input's offsets grow by at least this, so that few samples rewrite the mark. */
#define INPUT_RESOLUTION_US 10000
/* A shorter gap in the samples is taken for a stall of the process. */
#define MIN_SNAPSHOT_SECONDS 5
/* Each gap that is closed costs a run record, so the least such gap doubles after this many. */
#define BURSTS_PER_DOUBLING 32
/* Stands for the offsets of no sample. */
#define NO_INPUT ((Offset){-1, 1})

static void forget_samples(ClockMark *mark) {
    mark->input_offset = NO_INPUT;
    mark->first_offset = (Offset){0, 0};
    mark->tail_start = mark->first_end = mark->last_start = NO_MARK_SECOND;
    mark->gap_start = mark->gap_seconds = mark->other_gap_seconds = 0;
}

static void load_mark(ClockMark *mark) {
    *mark = (ClockMark){.anchor.drift_error_ppb = MAX_DRIFT_PPB,
                        .verified_second = NO_MARK_SECOND,
                        .link_error_us = UNKNOWN_ERROR_US};
    forget_samples(mark);
    read_clock_mark(mark);
}

static void save_mark(const ClockMark *mark) {
    ClockMark saved;
    load_mark(&saved);
    if (memcmp(mark, &saved, sizeof saved)) write_clock_mark(mark);
}

static bool has_unstamped_samples(const Flash *flash) { return flash->clock_id != LINK_CLOCK_ID; }

static int64_t get_flash_end(const Flash *flash) {
    bool has_samples = flash->first_second != NO_SECOND || has_unstamped_samples(flash);
    return has_samples ? get_open_end(flash) : NO_MARK_SECOND;
}

static void desynchronize(Timeline *timeline) {
    Flash *flash = timeline->flash;
    timeline->is_synchronized = false;
    if (timeline->mark.tail_start == NO_MARK_SECOND) return;
    if (flash->first_second != NO_SECOND && !has_unstamped_samples(flash)) {
        unstamp_samples(flash, TIMELINE_ID, timeline->mark.tail_start, 0);
    }
    timeline->mark.tail_start = NO_MARK_SECOND;
    save_mark(&timeline->mark);
}

int64_t predict_link_time(const Timeline *timeline, int64_t local_us) {
    return local_us + predict_offset(&timeline->mark.anchor, local_us);
}

static int64_t predict_second(const Timeline *timeline, int64_t local_us) {
    return divide_floor(predict_link_time(timeline, local_us), MICROSECONDS);
}

/* Continues the timeline at the second `end`. The system clock supplies only its phase. */
static void restart_clock(ClockMark *mark, int64_t end, int64_t now_us, int64_t system_us) {
    int64_t link_us = system_us;
    if (end != NO_MARK_SECOND) {
        link_us = (end - 1) * MICROSECONDS + compute_modulo(system_us, MICROSECONDS);
    }
    if (is_measured(mark)) {
        Offset offset = add_intervals(mark->first_offset, mark->input_offset);
        mark->first_offset = add_intervals(offset, create_offset(0, mark->anchor.last.error_us));
        mark->first_end = end;
    }
    reset_offset(&mark->anchor, create_offset(link_us - now_us, 0), now_us);
    mark->input_offset = NO_INPUT;
    mark->last_start = divide_floor(link_us, MICROSECONDS) + 1;
}

void start_timeline(Timeline *timeline, Flash *flash, uint64_t clock_id, int64_t now_us,
                    int64_t system_us) {
    *timeline = (Timeline){.flash = flash, .system_offset_us = system_us - now_us};
    ClockMark *mark = &timeline->mark;
    load_mark(mark);
    desynchronize(timeline);
    timeline->has_unverified_samples = has_unstamped_samples(flash);
    int64_t end = select_max(get_flash_end(flash), mark->verified_second);
    int64_t drift_us = bound_drift(&mark->anchor, now_us - mark->anchor.last.local_us);
    if (mark->clock_id != clock_id || predict_second(timeline, now_us) < end - 2 ||
        (drift_us > MAX_CORRECTION_US && !has_unstamped_samples(flash))) {
        restart_clock(mark, end, now_us, system_us);
        mark->clock_id = clock_id;
    }
    timeline->second = predict_second(timeline, now_us) + 1;
    timeline->sample_end = end == NO_MARK_SECOND ? timeline->second : end;
}

uint64_t get_flash_clock_id(const Timeline *timeline) {
    if (timeline->is_synchronized) return LINK_CLOCK_ID;
    return has_unstamped_samples(timeline->flash) ? timeline->flash->clock_id : TIMELINE_ID;
}

int64_t get_sample_time(const Timeline *timeline) {
    const Anchor *anchor = &timeline->mark.anchor;
    int64_t time_us = timeline->second * MICROSECONDS;
    int64_t estimate_us = time_us - predict_offset(anchor, time_us - anchor->last.offset_us);
    return time_us - predict_offset(anchor, estimate_us);
}

void estimate_time(const Timeline *timeline, int64_t now_us, SensorTime *time) {
    const ClockMark *mark = &timeline->mark;
    int64_t end_us = select_max(get_next_second(timeline->flash), 0) * MICROSECONDS;
    *time = (SensorTime){end_us, 0, UNKNOWN_ERROR_US};
    if (mark->verified_second == NO_MARK_SECOND) return;
    time->link_us = predict_link_time(timeline, now_us);
    int64_t gap_seconds = select_max(predict_second(timeline, now_us) - timeline->sample_end, 0);
    gap_seconds = select_max(gap_seconds, mark->gap_seconds - JUMP_MARGIN_SECONDS);
    int64_t elapsed_us = time->link_us - mark->verified_second * MICROSECONDS;
    time->min_link_us = time->link_us - gap_seconds * MICROSECONDS - compute_max_drift(elapsed_us);
    if (!is_measured(mark)) return;
    time->error_us =
        mark->link_error_us + mark->anchor.last.error_us + bound_drift(&mark->anchor, elapsed_us);
}

/* Keeps the evidence of a fault, since a reboot would leave its samples with one anchor. */
static void record_fault(ClockMark *mark, Offset residual) {
    mark->first_offset = compute_hull(mark->first_offset, residual);
    save_mark(mark);
}

void record_system_time(Timeline *timeline, int64_t system_us, int64_t now_us) {
    ClockMark *mark = &timeline->mark;
    timeline->system_offset_us = system_us - now_us;
    /* A step forward is the only trace of a pause if the machine then reboots. */
    int64_t step_us = timeline->system_offset_us - mark->system_offset_us;
    int64_t noise_us = MAX_CORRECTION_US + compute_max_drift(now_us - mark->anchor.last.local_us);
    if (!is_measured(mark) || step_us <= mark->first_offset.high_us + noise_us) return;
    record_fault(mark, create_offset(step_us, 0));
}

/* Link time minus the timeline. */
static Offset measure_residual(const Timeline *timeline, const Measurement *measurement) {
    int64_t predicted_us = predict_offset(&timeline->mark.anchor, measurement->sent_us);
    return add_intervals(measurement->offset, create_offset(-predicted_us, 0));
}

static bool is_consistent(const Timeline *timeline, const Measurement *measurement) {
    Offset residual = measure_residual(timeline, measurement);
    return is_measured(&timeline->mark) &&
           compute_distance(residual, (Offset){0, 0}) <= MAX_CORRECTION_US;
}

static void record_gap(ClockMark *mark, int64_t start, int64_t end) {
    int64_t gap_seconds = end - start + JUMP_MARGIN_SECONDS;
    mark->other_gap_seconds += select_min(gap_seconds, mark->gap_seconds);
    if (gap_seconds <= mark->gap_seconds) return;
    mark->gap_start = start;
    mark->gap_seconds = gap_seconds;
}

void add_sample(Timeline *timeline, const Offset *input_offset, const Measurement *measurement) {
    ClockMark *mark = &timeline->mark;
    int64_t gap_start = timeline->sample_end, end = get_flash_end(timeline->flash);
    Offset input = input_offset ? *input_offset : (Offset){0, 0};
    timeline->sample_end = timeline->second + 1;
    bool was_stopped = timeline->second - end >= MIN_SNAPSHOT_SECONDS;
    if (timeline->is_synchronized && !timeline->has_unverified_samples && measurement &&
        is_consistent(timeline, measurement)) {
        /* The machine may have been cloned while it was stopped. Each clone has its own reply. */
        if (was_stopped) renew_stream(timeline->flash, (uint32_t)measurement->link_us);
        Offset offset = add_intervals(measure_residual(timeline, measurement), input);
        uint8_t time_error = classify_error(compute_error(offset, 0) + measurement->error_us);
        /* While link time's error grows, the class never falls, so that streams are few. */
        bool is_growing = 0 < mark->link_error_us && mark->link_error_us <= measurement->error_us;
        if (!is_growing || time_error > timeline->time_error) timeline->time_error = time_error;
        return;
    }
    timeline->has_unverified_samples = true;
    /* The flash could also close the run, and only its open run can be unstamped. */
    if (was_stopped) desynchronize(timeline);
    if (timeline->is_synchronized && mark->tail_start == NO_MARK_SECOND) mark->tail_start = end;
    if (gap_start < timeline->second) record_gap(mark, gap_start, timeline->second);
    if (input_offset) {
        input.low_us -= compute_modulo(input.low_us, INPUT_RESOLUTION_US);
        input.high_us += compute_modulo(-input.high_us, INPUT_RESOLUTION_US);
        bool is_first = mark->input_offset.low_us == NO_INPUT.low_us;
        mark->input_offset = is_first ? input : compute_hull(input, mark->input_offset);
    }
    save_mark(mark);
}

static void stamp_before(Timeline *timeline, int64_t end, int64_t shift_seconds, int time_error) {
    if (time_error < 0) return;
    desynchronize(timeline);
    stamp_samples_before(timeline->flash, end, shift_seconds, (uint8_t)time_error);
}

/* Stamps without gaps the samples of `span` that its shift would move onto earlier ones. No
 * sample gets a second from `link_end` on. */
static void close_gaps(Timeline *timeline, const Span *span, int64_t link_end) {
    Flash *flash = timeline->flash;
    Span part = *span;
    for (int index = 0; flash->first_second != NO_SECOND; index++) {
        int64_t start = 0, gap_seconds = INT64_C(1) << index / BURSTS_PER_DOUBLING;
        int64_t end = find_unstamped_burst(flash, span->end, gap_seconds, &start);
        if (end == NO_SECOND) return;
        part.shift_seconds = select_min(get_next_second(flash) - start, link_end - end);
        if (part.shift_seconds <= span->shift_seconds) return;
        int64_t time_error = select_max(classify_second(&timeline->mark, &part, start),
                                        classify_second(&timeline->mark, &part, end - 1));
        stamp_samples_before(flash, end, part.shift_seconds, (uint8_t)time_error);
    }
}

static void stamp_unverified_samples(Timeline *timeline, const Span *spans, int span_count) {
    int64_t start = timeline->mark.verified_second, shift_seconds = 0;
    int time_error = -1;
    for (const Span *span = spans; span < spans + span_count; span++) {
        if (span->has_jumps) {
            stamp_before(timeline, start, shift_seconds, time_error);
            const Span *newest = spans + span_count - 1;
            close_gaps(timeline, span, newest[-1].end + newest->shift_seconds);
        }
        for (; start < span->end; start = find_class_end(&timeline->mark, span, start)) {
            uint8_t next_error = classify_second(&timeline->mark, span, start);
            bool is_changed = next_error != time_error || span->shift_seconds != shift_seconds;
            if (is_changed) stamp_before(timeline, start, shift_seconds, time_error);
            shift_seconds = span->shift_seconds;
            time_error = next_error;
        }
    }
    if (timeline->is_synchronized && !shift_seconds && time_error == timeline->time_error) return;
    desynchronize(timeline);
    uint64_t clock_id = get_flash_clock_id(timeline);
    stamp_samples(timeline->flash, clock_id, 0, shift_seconds, (uint8_t)time_error);
}

static void adopt_measurement(Timeline *timeline, const Measurement *measurement, int64_t second) {
    ClockMark saved, *mark = &timeline->mark;
    load_mark(&saved);
    if (is_measured(mark)) {
        add_measurement(&mark->anchor, measurement->offset, measurement->sent_us);
    } else {
        reset_offset(&mark->anchor, measurement->offset, measurement->sent_us);
    }
    if (!timeline->is_synchronized) timeline->time_error = classify_error(measurement->error_us);
    forget_samples(mark);
    mark->verified_second = second - 1;
    mark->link_error_us = measurement->error_us;
    mark->system_offset_us = timeline->system_offset_us;
    int64_t saved_offset_us = predict_offset(&saved.anchor, measurement->sent_us);
    int64_t change_us =
        select_max(select_max(compute_magnitude(mark->anchor.last.offset_us - saved_offset_us),
                              compute_magnitude(mark->link_error_us - saved.link_error_us)),
                   compute_magnitude(mark->system_offset_us - saved.system_offset_us));
    if (timeline->has_unverified_samples || !timeline->is_synchronized ||
        second - saved.verified_second > MAX_SAVED_AGE_SECONDS ||
        change_us + compute_error(saved.first_offset, 0) > MAX_UNSAVED_CHANGE_US) {
        write_clock_mark(mark);
    }
    timeline->second = timeline->sample_end = second;
    timeline->is_synchronized = true;
    timeline->has_unverified_samples = timeline->has_proposal = false;
}

Verification advance_second(Timeline *timeline, const Measurement *measurement) {
    int64_t link_second = ++timeline->second;
    if (!measurement) return SAMPLES_UNVERIFIED;
    const Measurement *first = measurement;
    Offset residual = measure_residual(timeline, measurement);
    if (!is_consistent(timeline, measurement)) {
        desynchronize(timeline);
        first = &timeline->proposal;
        if (!timeline->has_proposal ||
            compute_distance(first->offset, measurement->offset) > MAX_CORRECTION_US) {
            timeline->proposal = *measurement;
            if (is_measured(&timeline->mark)) record_fault(&timeline->mark, residual);
        }
        timeline->has_proposal = true;
        /* A gateway learns of its own pause or jump, and of this sensor's time, in a vote. */
        int64_t verified_us = measurement->verified_us;
        if (verified_us <= first->link_us || verified_us > measurement->link_us) {
            return SAMPLES_UNVERIFIED;
        }
        link_second += round_seconds(get_midpoint(residual));
    }
    if (get_next_second(timeline->flash) > link_second + MAX_REPEATED_SECONDS) {
        return classify_error(measurement->error_us) ? SAMPLES_UNVERIFIED : FLASH_IS_AHEAD;
    }
    if (!timeline->is_synchronized) renew_stream(timeline->flash, (uint32_t)measurement->link_us);
    if (timeline->has_unverified_samples) {
        /* A line that arrived during the round trip belongs to the next sample. */
        int64_t end = select_min(predict_second(timeline, first->sent_us) + 2, timeline->second);
        Span spans[MAX_SPANS];
        residual = compute_hull(residual, measure_residual(timeline, first));
        int span_count = list_spans(&timeline->mark, residual, measurement->error_us, end,
                                    timeline->second, spans);
        stamp_unverified_samples(timeline, spans, span_count);
    }
    adopt_measurement(timeline, measurement, link_second);
    return SAMPLES_VERIFIED;
}
