#include "grants.h"

/* The position code that advances by 0. */
#define SAME_POSITION_CODE 6
/* The code in place of a kind that sets the tag lengths. */
#define CODE_TAG_BITS 14
/* The order of the codes of a beacon's first range. */
#define FIRST_RANGE_ORDER 6
/* The size of the longest trailer. */
#define MAX_TRAILER_BYTES 3
/* The length of the longest block, whatever the block length. */
#define MAX_BLOCK_SECONDS 2400
/* The length of the longest envelope. */
#define MAX_ENVELOPE_SECONDS INT32_C(259200)
/* The limit of the distance from a beacon's second to a block's start. */
#define MAX_BLOCK_DISTANCE (INT64_C(1) << 35)

static void move_position(GrantReader *reader, int64_t distance) {
    const Provisioning *own = reader->own;
    int32_t address_count = reader->beacon->session.address_count;
    /* Every `block_length` consecutive boundaries hold each address once. */
    reader->boundary += divide_floor(distance, address_count) * own->block_length;
    for (int64_t step_count = compute_modulo(distance, address_count);; reader->rank++) {
        while (compute_address(own, reader->boundary, reader->rank) >= address_count) {
            reader->boundary++;
            reader->rank = 0;
        }
        if (!step_count--) break;
    }
    reader->grant.address = (int32_t)compute_address(own, reader->boundary, reader->rank);
}

static int64_t read_distance(GrantReader *reader) {
    const Beacon *beacon = reader->beacon;
    int order = count_bits((uint64_t)(beacon->session.address_count / reader->own->block_length));
    if (!reader->recent_count) return read_signed(&reader->bits, order + 1);
    int64_t code = read_golomb(&reader->bits, beacon->renews_lease ? order : 0);
    return code == SAME_POSITION_CODE ? 0 : code + (code < SAME_POSITION_CODE);
}

static uint8_t read_kind(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    int64_t code;
    while ((code = read_golomb(bits, 1)) == CODE_TAG_BITS && !bits->is_malformed) {
        reader->message_tag_bits = read_tag_bits(bits, MESSAGE_TAG_BITS);
        reader->syndrome_tag_bits = read_tag_bits(bits, SYNDROME_TAG_BITS);
    }
    return (uint8_t)validate_field(bits, code, 0, GRANT_BRANCH);
}

static int32_t get_min_grant_size(const Terms *terms) {
    return get_min_size(terms->tag_bits) + MAX_TRAILER_BYTES * terms->has_trailer;
}

static Terms read_new_terms(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Terms terms = {.kind = read_kind(reader)};
    if (has_block(&terms)) terms.has_range = read_unsigned(bits, 1);
    if (terms.kind <= GRANT_MESSAGE && terms.kind != GRANT_INCREMENT) {
        terms.has_trailer = read_unsigned(bits, 1);
    }
    switch (terms.kind) {
    case GRANT_CALL:
    case GRANT_CLAIM:
        terms.size = terms.kind == GRANT_CALL ? 1 : 2;
        return terms;
    case GRANT_SYNDROME:
        terms.tag_bits = reader->syndrome_tag_bits;
        if (!terms.has_range) terms.profile = (uint8_t)read_unsigned(bits, 5);
        break;
    case GRANT_ADAPTIVE_SYNDROME:
        terms.tag_bits = reader->syndrome_tag_bits;
        terms.activity_offset = validate_magnitude(bits, 4 * read_golomb(bits, 3));
        break;
    case GRANT_INCREMENT:
        if (read_unsigned(bits, 1)) {
            terms.profile = (uint8_t)read_unsigned(bits, terms.has_range ? 7 : 5);
        }
        terms.lane = (uint8_t)(read_unary(bits, 3) + 1);
        break;
    case GRANT_FRAGMENT:
        terms.is_continuation = read_unsigned(bits, 1);
        break;
    default:
        terms.tag_bits = reader->message_tag_bits;
        terms.is_continuation = terms.kind == GRANT_CONTINUATION;
    }
    int64_t excess = read_golomb(bits, terms.kind == GRANT_INCREMENT ? 1 : 3);
    terms.size = get_min_grant_size(&terms) + validate_magnitude(bits, excess);
    return terms;
}

static void read_size_change(BitReader *bits, Terms *terms) {
    if (terms->kind == GRANT_CALL || terms->kind == GRANT_CLAIM) return;
    int64_t change = read_signed(bits, is_first_packet(terms) + 2 * terms->has_range);
    int64_t size = terms->size + validate_magnitude(bits, change);
    terms->size = validate_field(bits, size, get_min_grant_size(terms), INT32_MAX);
}

static bool are_equal_terms(const Terms *a, const Terms *b) {
    return a->kind == b->kind && a->has_range == b->has_range && a->tag_bits == b->tag_bits &&
           a->has_trailer == b->has_trailer && a->profile == b->profile && a->lane == b->lane &&
           a->activity_offset == b->activity_offset && a->is_continuation == b->is_continuation;
}

static void read_terms(GrantReader *reader) {
    Terms *terms = &reader->grant.terms, *recent = reader->recent;
    int code = read_unary(&reader->bits, reader->recent_count);
    int64_t new_terms_code = select_min(reader->recent_count, 2);
    if (code == new_terms_code) {
        *terms = read_new_terms(reader);
    } else {
        *terms = recent[code - (code > new_terms_code)];
        read_size_change(&reader->bits, terms);
    }
    int index = 0, last_index = (int)select_min(reader->recent_count, RECENT_TERMS_COUNT - 1);
    while (index < last_index && !are_equal_terms(&recent[index], terms)) index++;
    if (index == reader->recent_count) reader->recent_count++;
    for (; index; index--) recent[index] = recent[index - 1];
    recent[0] = *terms;
}

static void read_block_range(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Grant *grant = &reader->grant;
    int64_t length = reader->own->block_length;
    int64_t max_length = select_min(8 * length, MAX_BLOCK_SECONDS);
    grant->end = reader->boundary;
    if (grant->terms.has_range) {
        int order = reader->range_length ? 0 : FIRST_RANGE_ORDER;
        if (reader->range_length) {
            int64_t half = length / 2;
            int64_t distance =
                compute_modulo(reader->boundary - reader->range_boundary + half, length) - half;
            grant->end =
                reader->range_end + divide_floor(distance * reader->range_length + half, length);
            length = reader->range_length;
        }
        if (read_unsigned(bits, 1)) {
            grant->end += read_signed(bits, order);
            length += read_signed(bits, order);
        }
        length = reader->range_length = validate_field(bits, length, 1, (int32_t)max_length);
        reader->range_end = grant->end;
        reader->range_boundary = reader->boundary;
        if (grant->terms.kind == GRANT_SYNDROME) {
            grant->terms.profile = (uint8_t)read_unsigned(bits, 7);
        }
    }
    grant->start = grant->end - length;
    int64_t distance = compute_magnitude(grant->start - reader->beacon->second);
    bits->is_malformed |= distance > MAX_BLOCK_DISTANCE;
}

static void read_envelope(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Grant *grant = &reader->grant;
    int64_t beacon_second = reader->beacon->second;
    grant->start = reader->envelope_start += read_signed(bits, 0);
    int flags = read_unary(bits, 3);
    grant->end = flags & 1 ? beacon_second - read_golomb(bits, 0) : grant->second;
    grant->has_bounds = flags & 2;
    grant->low = grant->has_bounds ? read_symbol_field(bits) : 0;
    grant->high = grant->has_bounds ? read_symbol_field(bits) : -1;
    validate_field(bits, grant->end - grant->start, 1, MAX_ENVELOPE_SECONDS);
    int64_t distance = beacon_second - grant->start;
    bits->is_malformed |= distance < 1 || distance > MAX_BLOCK_DISTANCE;
}

void start_grants(GrantReader *reader, const Provisioning *own, const Beacon *beacon) {
    *reader = (GrantReader){
        .bits = beacon->grants,
        .own = own,
        .beacon = beacon,
        .boundary = beacon->second - 7,
        .envelope_start = beacon->second,
        .message_tag_bits = MESSAGE_TAG_BITS,
        .syndrome_tag_bits = SYNDROME_TAG_BITS,
        .grant.second = beacon->second,
    };
}

bool read_grant(GrantReader *reader) {
    BitReader *bits = &reader->bits;
    Grant *grant = &reader->grant;
    const Beacon *beacon = reader->beacon;
    if (reader->remaining_call_count) {
        reader->remaining_call_count--;
        move_position(reader, 1);
        return true;
    }
    if (!has_set_bits(*bits)) return false;
    move_position(reader, read_distance(reader));
    int64_t offset = grant->second - beacon->second + decode_signed(read_unary(bits, 32));
    grant->second = beacon->second + validate_field(bits, offset, 0, GRANT_SECONDS - 1);
    read_terms(reader);
    if (has_block(&grant->terms)) read_block_range(reader);
    switch (grant->terms.kind) {
    case GRANT_FRAGMENT:
    case GRANT_STREAM:
    case GRANT_IDENTITY:
        /* No body has MAX_FIELD_VALUE bytes, and no journal that many streams. */
        grant->parameter = (int32_t)select_min(
            read_golomb(bits, grant->terms.kind == GRANT_FRAGMENT ? 4 : 0), MAX_FIELD_VALUE);
        break;
    case GRANT_BOUNDS:
    case GRANT_BRANCH:
        grant->parameter = (int32_t)read_unsigned(bits, SELECTOR_BITS);
        break;
    case GRANT_ENVELOPE:
        read_envelope(reader);
        break;
    case GRANT_CALL:
        reader->remaining_call_count =
            validate_field(bits, read_golomb(bits, 0), 0, beacon->session.address_count);
    }
    return !bits->is_malformed;
}
