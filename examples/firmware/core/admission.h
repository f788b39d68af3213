/* Whether the collector's acknowledgements and commands for the own address mean this device. */
#ifndef ROKSTAD_ADMISSION_H
#define ROKSTAD_ADMISSION_H

#include "grants.h"

typedef enum { STATE_UNREPORTED, STATE_REPORTED, STATE_ADMITTED, STATE_DISPLACED } AdmissionState;

/* ANSWER_HALF is the full answer if `draw(T, 2)` is 0. */
typedef enum { ANSWER_NONE, ANSWER_PRESENCE, ANSWER_HALF, ANSWER_FULL } Answer;

typedef struct {
    /* The last beacon at which `stream_id` was known to be the acknowledged one, or NO_SECOND. */
    int64_t confirmed_second;
    uint32_t stream_id;
    uint8_t state;
} Admission;

static inline Admission create_admission(uint32_t stream_id) {
    return (Admission){NO_SECOND, stream_id, stream_id ? STATE_UNREPORTED : STATE_REPORTED};
}

/* Whether the device asks to be identified. */
static inline bool is_unknown(const Admission *admission) {
    return admission->state == STATE_UNREPORTED || admission->state == STATE_DISPLACED;
}

Answer choose_answer(const Admission *admission, const Grant *grant);
/* Notes a full answer to a grant of `kind`. */
void record_answer(Admission *admission, int kind);
/* Takes an admission of the own address, in the beacon of `second`. */
void apply_admission(Admission *admission, const Announcement *item, int64_t second);
/* Takes an acknowledgement that lists the own address, and returns whether it applies. */
bool renew_admission(Admission *admission, const Announcement *item, int64_t second);

#endif
