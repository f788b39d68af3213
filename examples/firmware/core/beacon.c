#include "beacon.h"

/* The limit of a size's, an index's or an activity offset's magnitude. */
#define MAX_FIELD_VALUE INT32_C(100000)
/* An alert has 12 bits for the address. */
#define MAX_ADDRESS_COUNT 4096
/* The largest position code. */
#define MAX_STEP_COUNT 126

static RangeReader start_ranges(BitReader bits) {
    int64_t count = read_golomb(&bits, 0);
    return (RangeReader){.bits = bits, .remaining_count = count};
}

bool read_range(RangeReader *reader) {
    if (reader->remaining_count-- <= 0) return false;
    reader->start = reader->end + read_golomb(&reader->bits, 2);
    reader->end = reader->start + read_golomb(&reader->bits, 2) + 1;
    return !reader->bits.is_malformed;
}

static uint8_t read_tag_bits(BitReader *bits, int default_bits) {
    return (uint8_t)validate_field(bits, default_bits + read_signed(bits, 0), 32, 62);
}

static Rate read_rate(BitReader *bits, uint64_t epoch) {
    Rate rate = {.epoch = epoch, .counter = read_golomb(bits, 2)};
    rate.mode = (uint8_t)read_unary(bits, MODE_NONE);
    if (rate.mode == MODE_NONE) return rate;
    rate.tag_bits = read_tag_bits(bits, get_default_tag_bits(rate.mode));
    if (rate.mode == MODE_MESSAGE) return rate;
    rate.profile = (uint8_t)read_unsigned(bits, 5);
    rate.activity_weight = (uint8_t)validate_field(bits, (int64_t)read_unsigned(bits, 3), 1, 7);
    rate.activity_offset =
        validate_field(bits, read_signed(bits, 6), -MAX_FIELD_VALUE, MAX_FIELD_VALUE);
    return rate;
}

static void read_position(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Grant *grant = &reader->grant;
    int32_t code = 1;
    if (reader->recent_count) {
        code = validate_field(bits, read_golomb(bits, reader->code_order), 0, MAX_STEP_COUNT);
    }
    if (code == 1) {
        int32_t max_rank = (reader->address_count - 1) / reader->own->block_length;
        grant->end += validate_field(bits, read_signed(bits, 2), -INT32_MAX, INT32_MAX);
        grant->rank = (int64_t)read_unsigned(bits, count_bits((uint64_t)max_rank));
        return;
    }
    for (int32_t step = 0; step < select_max(code, 1); step++) {
        grant->rank++;
        while (compute_address(reader->own, grant->end, grant->rank) >= reader->address_count) {
            grant->end++;
            grant->rank = 0;
        }
    }
}

static Terms read_new_terms(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Terms terms = {0};
    while ((terms.kind = (uint8_t)read_unary(bits, GRANT_RATE)) == CODE_DEFAULTS) {
        reader->span = (uint8_t)(read_unsigned(bits, 2) + 1);
        reader->message_tag_bits = read_tag_bits(bits, MESSAGE_TAG_BITS);
        reader->syndrome_tag_bits = read_tag_bits(bits, SYNDROME_TAG_BITS);
    }
    if (terms.kind <= GRANT_FRAGMENT || terms.kind == GRANT_INTRODUCTION) terms.span = reader->span;
    switch (terms.kind) {
    case GRANT_SYNDROME:
        terms.tag_bits = reader->syndrome_tag_bits;
        terms.profile = (uint8_t)read_unsigned(bits, 5);
        break;
    case GRANT_ADAPTIVE_SYNDROME:
        terms.tag_bits = reader->syndrome_tag_bits;
        terms.activity_offset = validate_field(bits, 4 * read_golomb(bits, 3), 0, MAX_FIELD_VALUE);
        break;
    case GRANT_INCREMENT:
        if (read_unsigned(bits, 1)) terms.profile = (uint8_t)read_unsigned(bits, 5);
        terms.lane = (uint8_t)(read_unary(bits, 3) + 1);
        break;
    case GRANT_FRAGMENT:
    case GRANT_SETUP:
        break;
    default:
        terms.tag_bits = reader->message_tag_bits;
    }
    int order = terms.kind == GRANT_INCREMENT || terms.kind == GRANT_SETUP ? 1 : 4;
    int64_t size = get_min_size(terms.tag_bits) + read_golomb(bits, order);
    terms.size = validate_field(bits, size, 1, MAX_FIELD_VALUE);
    return terms;
}

static bool are_equal_terms(const Terms *a, const Terms *b) {
    return a->kind == b->kind && a->span == b->span && a->tag_bits == b->tag_bits &&
           a->profile == b->profile && a->lane == b->lane &&
           a->activity_offset == b->activity_offset;
}

static void read_terms(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Terms *terms = &reader->grant.terms, *recent = reader->recent;
    if (reader->recent_count && read_unsigned(bits, 1)) {
        *terms = recent[read_unary(bits, reader->recent_count - 1)];
        int64_t size = terms->size + read_signed(bits, count_bits(terms->span));
        terms->size = validate_field(bits, size, get_min_size(terms->tag_bits), MAX_FIELD_VALUE);
    } else {
        *terms = read_new_terms(reader);
    }
    int index = 0, last_index = (int)select_min(reader->recent_count, RECENT_TERMS_COUNT - 1);
    while (index < last_index && !are_equal_terms(&recent[index], terms)) index++;
    if (index == reader->recent_count) reader->recent_count++;
    for (; index; index--) recent[index] = recent[index - 1];
    recent[0] = *terms;
}

static void read_setup(BitReader *bits, Grant *grant) {
    grant->has_token = read_unsigned(bits, 1);
    if (grant->has_token) grant->token = (uint32_t)read_unsigned(bits, 32);
    if (!read_unsigned(bits, 1)) return;
    for (int index = 0; index < 2; index++) {
        grant->limits.is_set[index] = read_unsigned(bits, 1);
        grant->limits.symbols[index] = grant->limits.is_set[index] ? read_symbol_field(bits) : 0;
    }
}

void start_grants(GrantReader *reader, const Provisioning *own, const Beacon *beacon) {
    *reader = (GrantReader){
        .bits = beacon->grants,
        .own = own,
        .address_count = beacon->session.address_count,
        .code_order = beacon->level ? 3 : 0,
        .span = 1,
        .message_tag_bits = MESSAGE_TAG_BITS,
        .syndrome_tag_bits = SYNDROME_TAG_BITS,
        .grant.end = beacon->second - 5,
    };
    reader->remaining_count = read_golomb(&reader->bits, 1);
}

bool read_grant(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Grant *grant = &reader->grant;
    if (reader->remaining_count-- <= 0) return false;
    read_position(reader);
    read_terms(reader);
    if (grant->terms.kind == GRANT_FRAGMENT) {
        grant->fragment_index = validate_field(bits, read_golomb(bits, 5), 0, MAX_FIELD_VALUE);
    }
    if (grant->terms.kind == GRANT_SETUP) read_setup(bits, grant);
    return !bits->is_malformed;
}

static void read_session(BitReader *bits, Beacon *beacon) {
    Session *session = &beacon->session;
    beacon->second = (int64_t)read_unsigned(bits, 36) - (INT64_C(1) << 35);
    session->epoch = read_unsigned(bits, (int)read_unsigned(bits, 5) + 1 + 32);
    session->generation = read_golomb(bits, 0);
    session->address_count = validate_field(bits, read_golomb(bits, 5) + 1, 1, MAX_ADDRESS_COUNT);
}

static void read_acknowledgement(BitReader *bits, int32_t address, Beacon *beacon) {
    beacon->acknowledged_until = beacon->second - read_golomb(bits, 7);
    RangeReader ranges = start_ranges(*bits);
    beacon->is_acknowledged = ranges.remaining_count == 0;
    while (read_range(&ranges)) {
        beacon->is_acknowledged |= ranges.start <= address && address < ranges.end;
    }
    *bits = ranges.bits;
}

static void read_commands(BitReader *bits, int32_t address, Beacon *beacon) {
    int address_bits = count_bits((uint64_t)beacon->session.address_count - 1);
    beacon->command = (Rate){.counter = -1};
    for (int64_t count = read_golomb(bits, 0); count && !bits->is_malformed; count--) {
        bool is_own = read_unsigned(bits, address_bits) == (uint64_t)address;
        Rate rate = read_rate(bits, beacon->session.epoch);
        if (is_own && rate.counter > beacon->command.counter) beacon->command = rate;
    }
}

static bool is_authentic(const Provisioning *own, const BitReader *body, const Beacon *beacon) {
    Blake2s hash;
    start_mac(&hash, own->beacon_key, "beacon/2");
    hash_context(&hash, &beacon->session, beacon->second);
    hash_bytes(&hash, body->bytes, (size_t)body->size);
    return finish_mac(&hash, 32) == load_big_endian(body->bytes + body->size, BEACON_MAC_BYTES);
}

static bool has_valid_grants(const Provisioning *own, const Beacon *beacon) {
    GrantReader reader;
    start_grants(&reader, own, beacon);
    while (read_grant(&reader)) continue;
    return !reader.bits.is_malformed;
}

bool parse_beacon(const Provisioning *own, const uint8_t *packet, int32_t size, Beacon *beacon) {
    BitReader bits = {.bytes = packet, .size = size - BEACON_MAC_BYTES};
    if (read_unsigned(&bits, 1)) read_session(&bits, beacon);
    if (bits.is_malformed || !is_authentic(own, &bits, beacon)) return false;
    beacon->size = size;
    beacon->level = (uint8_t)read_unsigned(&bits, 3);
    beacon->has_alerts = read_unsigned(&bits, 1);
    beacon->copy_count = (uint8_t)(read_unary(&bits, 5) + 1);
    beacon->copy_index = (uint8_t)read_unsigned(&bits, count_bits(beacon->copy_count - 1u));
    beacon->is_acknowledged = false;
    if (read_unsigned(&bits, 1)) read_acknowledgement(&bits, own->address, beacon);
    read_commands(&bits, own->address, beacon);
    RangeReader ranges = beacon->roll_call = start_ranges(bits);
    while (read_range(&ranges)) continue;
    beacon->grants = ranges.bits;
    return has_valid_grants(own, beacon);
}
