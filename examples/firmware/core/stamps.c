#include "stamps.h"

/* Fills `spans` for the samples before `last.end`, whose anchor is `last`. */
static int list_earlier_spans(const ClockMark *mark, Offset residual, Span last, Span *spans) {
    Offset before = mark->first_offset;
    if (is_measured(mark)) {
        before = add_intervals(create_offset(0, mark->anchor.last.error_us), mark->input_offset);
    }
    Span first = {mark->first_end, 0, before, mark->link_error_us, mark->verified_second, false};
    int64_t elapsed_us = (last.end - mark->verified_second) * MICROSECONDS;
    int64_t drift_us = bound_drift(&mark->anchor, elapsed_us);
    int64_t error_us = select_max(first.error_us, last.error_us);
    int64_t min_error_us = select_min(first.error_us, last.error_us) + drift_us;
    /* A pause, a jump, a step of link time or a change of the drift can be anywhere between the
     * anchors. So can the downtime of a reboot, which the timeline omits. */
    Offset between = compute_hull(before, last.offset);
    Span middle = {last.end, select_min(round_seconds(get_midpoint(between)), last.shift_seconds),
                   between,
                   is_measured(mark) ? select_min(error_us, min_error_us) : error_us + MICROSECONDS,
                   NO_MARK_SECOND, false};
    if (is_measured(mark) && compute_error(residual, 0) <= MICROSECONDS) {
        /* The second anchor confirms the prediction from the first. */
        if (compute_error(between, 0) <= MICROSECONDS) middle.shift_seconds = 0;
        spans[0] = middle;
        return 1;
    }
    middle.error_us += drift_us;

    /* What the timeline has gained beyond any drift is a jump, and a long one leaves a gap. */
    int64_t gain_us = -residual.high_us - compute_max_drift(elapsed_us);
    int64_t gaps_us = (mark->gap_seconds + mark->other_gap_seconds) * MICROSECONDS;
    bool has_jump = gain_us > JUMP_MARGIN_SECONDS * MICROSECONDS;
    if (!is_measured(mark) && !has_jump) {
        middle.end = mark->last_start;
        spans[0] = first;
        spans[1] = middle;
        spans[2] = last;
        return 3;
    }
    if (!is_measured(mark)) middle.error_us += gaps_us;
    spans[0] = spans[1] = middle;
    if (!has_jump) return 1;
    if (is_measured(mark) && gain_us <= gaps_us) {
        /* A short jump leaves no gap, and can be on either side. */
        int64_t other_us = (mark->other_gap_seconds + JUMP_MARGIN_SECONDS) * MICROSECONDS;
        other_us = select_min(other_us, -residual.low_us);
        first.offset.low_us -= other_us;
        last.offset.high_us += other_us;
        spans[0] = first;
        spans[1] = last;
    }
    spans[0].end = mark->gap_start;
    spans[0].shift_seconds = select_min(last.shift_seconds + mark->gap_seconds, 0);
    spans[0].has_jumps = spans[1].has_jumps = true;
    return 2;
}

int list_spans(const ClockMark *mark, Offset residual, int64_t link_error_us, int64_t measured_end,
               int64_t end, Span *spans) {
    Offset after = add_intervals(residual, mark->input_offset);
    int64_t shift = round_seconds(get_midpoint(after));
    Span last = {measured_end, shift, after, link_error_us, measured_end, false};
    int count = 2;
    if (mark->verified_second == NO_MARK_SECOND) {
        spans[0] = (Span){mark->last_start, shift, after, UNKNOWN_ERROR_US, NO_MARK_SECOND, false};
        spans[1] = last;
    } else {
        count = list_earlier_spans(mark, residual, last, spans);
    }
    spans[count] = (Span){end, shift, after, link_error_us, NO_MARK_SECOND, false};
    return count + 1;
}

uint8_t classify_second(const ClockMark *mark, const Span *span, int64_t second) {
    int64_t distance = span->anchor_second == NO_MARK_SECOND ? 0 : second - span->anchor_second;
    return classify_error(compute_error(span->offset, span->shift_seconds * MICROSECONDS) +
                          span->error_us + bound_drift(&mark->anchor, distance * MICROSECONDS));
}

int64_t find_class_end(const ClockMark *mark, const Span *span, int64_t start) {
    uint8_t time_error = classify_second(mark, span, start);
    int64_t end = span->end;
    while (start < end) {
        int64_t second = start + (end - start) / 2;
        if (classify_second(mark, span, second) == time_error) {
            start = second + 1;
        } else {
            end = second;
        }
    }
    return end;
}
