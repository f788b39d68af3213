/* The parser of a beacon's grants. */
#ifndef ROKSTAD_GRANTS_H
#define ROKSTAD_GRANTS_H

#include "beacon.h"

/* A beacon's grants lie within this many seconds. */
#define GRANT_SECONDS 16
/* The length of the list of recent terms. */
#define RECENT_TERMS_COUNT 6
/* A grant selects a device by this many bits of its stream's id. */
#define SELECTOR_BITS 16

/* In the order of their codes. */
typedef enum {
    GRANT_SYNDROME, GRANT_INCREMENT, GRANT_ADAPTIVE_SYNDROME, GRANT_CONTINUATION, GRANT_MESSAGE,
    GRANT_FRAGMENT, GRANT_INTRODUCTION, GRANT_CALL, GRANT_NEWEST, GRANT_STREAM, GRANT_IDENTITY,
    GRANT_RATE, GRANT_CLAIM, GRANT_ENVELOPE, GRANT_BOUNDS = 15, GRANT_BRANCH,
} GrantKind;

/* A field that `kind` does not use is 0. `size` is that of the last use. */
typedef struct {
    int32_t size, activity_offset;
    uint8_t kind, tag_bits, profile, lane;
    bool is_continuation, has_range, has_trailer;
} Terms;

typedef struct {
    /* The second of its cell, and the range of its block or envelope if it has one. */
    int64_t second, start, end;
    /* The symbols outside which an envelope omits samples, if it `has_bounds`. */
    int64_t low, high;
    Terms terms;
    /* `parameter` is a fragment's first byte, a reported stream's depth, or a selector. */
    int32_t address, parameter;
    bool has_bounds;
} Grant;

typedef struct {
    BitReader bits;
    const Provisioning *own;
    const Beacon *beacon;
    /* The position's boundary, the last range with the boundary of its grant, and the start of the
     * last envelope. `range_length` is 0 before the first range. */
    int64_t boundary, range_end, range_boundary, envelope_start;
    int32_t range_length, rank, remaining_call_count;
    uint8_t message_tag_bits, syndrome_tag_bits, recent_count;
    Terms recent[RECENT_TERMS_COUNT];
    Grant grant;
} GrantReader;

static inline bool has_block(const Terms *terms) {
    return terms->kind <= GRANT_INTRODUCTION || terms->kind == GRANT_BRANCH;
}

static inline bool is_first_packet(const Terms *terms) {
    return terms->kind <= GRANT_INTRODUCTION && terms->tag_bits;
}

void start_grants(GrantReader *reader, const Provisioning *own, const Beacon *beacon);
/* Advances to the next `grant`. Returns false after the last. */
bool read_grant(GrantReader *reader);

#endif
