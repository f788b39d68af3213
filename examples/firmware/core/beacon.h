/* The beacon parser. It keeps what concerns one sensor, and reads the lists on demand. */
#ifndef ROKSTAD_BEACON_H
#define ROKSTAD_BEACON_H

#include "bits.h"
#include "link.h"

/* The size of the MAC, which ends a beacon. */
#define BEACON_MAC_BYTES 4
/* The length of the list of recent terms. */
#define RECENT_TERMS_COUNT 6

/* The codes of the terms. */
typedef enum {
    GRANT_SYNDROME, GRANT_INCREMENT, GRANT_ADAPTIVE_SYNDROME, GRANT_MESSAGE, CODE_DEFAULTS,
    GRANT_FRAGMENT, GRANT_NEWEST, GRANT_SETUP, GRANT_INTRODUCTION, GRANT_SERIES, GRANT_RATE,
} GrantKind;

/* A field that `kind` does not use is 0. */
typedef struct {
    int32_t size, activity_offset;
    uint8_t kind, span, tag_bits, profile, lane;
} Terms;

typedef struct {
    int64_t end, rank;
    Terms terms;
    int32_t fragment_index;
    bool has_token;
    uint32_t token;
    Limits limits;
} Grant;

typedef struct {
    BitReader bits;
    int64_t remaining_count, start, end;
} RangeReader;

/* Its readers point into the packet. */
typedef struct {
    int64_t second;
    Session session;
    int32_t size;
    uint8_t level, copy_count, copy_index;
    bool has_alerts, is_acknowledged;
    int64_t acknowledged_until;
    /* The own command with the highest counter. Without one, `counter` is -1. */
    Rate command;
    RangeReader roll_call;
    BitReader grants;
} Beacon;

typedef struct {
    BitReader bits;
    const Provisioning *own;
    int64_t remaining_count;
    int32_t address_count;
    uint8_t code_order, span, message_tag_bits, syndrome_tag_bits, recent_count;
    Terms recent[RECENT_TERMS_COUNT];
    Grant grant;
} GrantReader;

/* `beacon->second` and `beacon->session` are the values to use unless the packet has its own.
 * Returns false if the packet is not authentic or is malformed. */
bool parse_beacon(const Provisioning *own, const uint8_t *packet, int32_t size, Beacon *beacon);
/* Advances to the next range `[start, end)`. Returns false after the last. */
bool read_range(RangeReader *reader);
void start_grants(GrantReader *reader, const Provisioning *own, const Beacon *beacon);
/* Advances to the next `grant`. Returns false after the last. */
bool read_grant(GrantReader *reader);

#endif
