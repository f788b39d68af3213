/* The timestamps and time errors of unverified samples, from the anchors before and after them. */
#ifndef ROKSTAD_STAMPS_H
#define ROKSTAD_STAMPS_H

#include "anchor.h"

/* Stands for a second that a clock mark does not have. */
#define NO_MARK_SECOND (INT64_MIN / 2)
/* A forward jump of the clock can exceed its gap by this, since a late sample is still taken. */
#define JUMP_MARGIN_SECONDS 2
/* The most spans that `list_spans` returns. */
#define MAX_SPANS 4

/* The fields of docs/reference/flash.md, in their order. */
typedef struct {
    uint64_t clock_id;
    Anchor anchor;
    Offset input_offset, first_offset;
    int64_t verified_second, link_error_us, system_offset_us, tail_start, first_end, last_start;
    int64_t gap_start, gap_seconds, other_gap_seconds;
} ClockMark;

/* True time minus the timeline is within `error_us` of `offset` before the second `end`. Drift adds
 * to that with the distance from `anchor_second`, unless that is NO_MARK_SECOND. */
typedef struct {
    int64_t end, shift_seconds;
    Offset offset;
    int64_t error_us, anchor_second;
    /* Whether its gaps can be jumps, so that it has more seconds than have passed. */
    bool has_jumps;
} Span;

/* Whether the anchor is a measurement of link time, and not the guess of a reboot. */
static inline bool is_measured(const ClockMark *mark) {
    return mark->verified_second != NO_MARK_SECOND && mark->last_start == NO_MARK_SECOND;
}

/* Fills `spans` for the samples before `end`, and returns their number. From `measured_end`, link
 * time minus the timeline was within `residual`, and link time within `link_error_us`. */
int list_spans(const ClockMark *mark, Offset residual, int64_t link_error_us, int64_t measured_end,
               int64_t end, Span *spans);
uint8_t classify_second(const ClockMark *mark, const Span *span, int64_t second);
/* The end of the seconds from `start` that have its class. */
int64_t find_class_end(const ClockMark *mark, const Span *span, int64_t start);

#endif
