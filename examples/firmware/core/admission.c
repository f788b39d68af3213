#include "admission.h"

Answer choose_answer(const Admission *admission, const Grant *grant) {
    int state = admission->state;
    Answer other = state == STATE_DISPLACED ? ANSWER_NONE : ANSWER_FULL;
    switch (grant->terms.kind) {
    case GRANT_INTRODUCTION:
        return other;
    case GRANT_CALL:
        return state == STATE_DISPLACED ? ANSWER_HALF : ANSWER_PRESENCE;
    case GRANT_STREAM:
        return state == STATE_ADMITTED ? ANSWER_NONE : ANSWER_FULL;
    case GRANT_IDENTITY:
        return ANSWER_HALF;
    case GRANT_CLAIM:
        return state == STATE_ADMITTED ? ANSWER_NONE : ANSWER_HALF;
    case GRANT_BOUNDS:
    case GRANT_BRANCH:
        return (uint32_t)grant->parameter == admission->stream_id % (UINT32_C(1) << SELECTOR_BITS)
                   ? ANSWER_FULL
                   : ANSWER_NONE;
    case GRANT_INCREMENT:
    case GRANT_FRAGMENT:
        return is_unknown(admission) ? ANSWER_NONE : ANSWER_FULL;
    default:
        return state == STATE_UNREPORTED ? ANSWER_PRESENCE : other;
    }
}

void record_answer(Admission *admission, int kind) {
    bool has_stream = kind == GRANT_INTRODUCTION || kind == GRANT_STREAM || kind == GRANT_IDENTITY;
    if (has_stream && admission->state == STATE_UNREPORTED) admission->state = STATE_REPORTED;
}

void apply_admission(Admission *admission, const Announcement *item, int64_t second) {
    if (!admission->stream_id) return;
    if (item->stream_id == admission->stream_id % (UINT32_C(1) << ADMISSION_BITS)) {
        admission->state = STATE_ADMITTED;
        if (!item->is_provisional) admission->confirmed_second = second;
        return;
    }
    admission->confirmed_second = NO_SECOND;
    /* Before the report, the admission may be that of an ancestor. */
    if (admission->state != STATE_UNREPORTED) admission->state = STATE_DISPLACED;
}

bool renew_admission(Admission *admission, const Announcement *item, int64_t second) {
    if (admission->confirmed_second != NO_SECOND && item->since <= admission->confirmed_second) {
        admission->state = STATE_ADMITTED;
        admission->confirmed_second = second;
        return true;
    }
    admission->confirmed_second = NO_SECOND;
    if (admission->stream_id && admission->state != STATE_DISPLACED) {
        admission->state = STATE_UNREPORTED;
    }
    return false;
}
