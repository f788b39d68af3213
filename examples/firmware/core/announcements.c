#include "announcements.h"

/* The codes of a command's coding. */
enum { CODE_SYNDROME, CODE_MESSAGE, CODE_NO_CODING };

/* Reads an address, and returns whether it is the own one. */
static bool match_address(AnnouncementReader *reader) {
    int width = count_bits((uint64_t)reader->address_count - 1);
    return read_unsigned(&reader->bits, width) == (uint64_t)reader->address;
}

/* Reads `ranges`, and returns whether they hold the own address. */
static bool match_ranges(AnnouncementReader *reader) {
    BitReader *bits = &reader->bits;
    int64_t range_count = read_golomb(bits, 0), end = 0;
    bool is_match = !range_count && reader->address < reader->address_count;
    for (; range_count && !bits->is_malformed; range_count--) {
        int64_t start = end + read_golomb(bits, 2);
        end = validate_field(bits, start + read_golomb(bits, 2) + 1, 1, MAX_ADDRESS_COUNT);
        is_match |= start <= reader->address && reader->address < end;
    }
    return is_match;
}

static void read_coding(BitReader *bits, bool is_syndrome, Coding *coding) {
    coding->is_syndrome = is_syndrome;
    coding->tag_bits = read_tag_bits(bits, is_syndrome ? SYNDROME_TAG_BITS : MESSAGE_TAG_BITS);
    if (!is_syndrome) return;
    coding->profile = (uint8_t)read_unsigned(bits, 5);
    coding->activity_weight = (uint8_t)validate_field(bits, (int64_t)read_unsigned(bits, 3), 1, 7);
    coding->activity_offset = validate_magnitude(bits, read_signed(bits, 7));
}

static void read_standing_grant(BitReader *bits, int tag_bits, StandingGrant *standing) {
    standing->start_ms = (uint16_t)validate_field(bits, (int64_t)read_unsigned(bits, 10), 0, 999);
    standing->size = get_min_size(tag_bits) + validate_magnitude(bits, read_golomb(bits, 4));
    standing->bias_group = (uint8_t)read_unsigned(bits, 2);
}

static int64_t read_limit(BitReader *bits) {
    return read_unsigned(bits, 1) ? read_symbol_field(bits) : NO_LIMIT;
}

static void read_command(BitReader *bits, Command *command) {
    command->counter = read_golomb(bits, 2);
    int code = read_unary(bits, CODE_NO_CODING);
    if (code != CODE_NO_CODING) {
        read_coding(bits, code == CODE_SYNDROME, &command->coding);
        read_standing_grant(bits, command->coding.tag_bits, &command->standing);
    }
    command->has_limits = read_unsigned(bits, 1);
    if (command->has_limits) {
        command->low = read_limit(bits);
        command->high = read_limit(bits);
    }
}

static int64_t read_optional_second(AnnouncementReader *reader) {
    if (!read_unsigned(&reader->bits, 1)) return NO_SECOND;
    return reader->beacon_second - read_golomb(&reader->bits, 7);
}

bool read_announcement(AnnouncementReader *reader, Announcement *announcement) {
    BitReader *bits = &reader->bits;
    uint8_t kind = (uint8_t)read_unary(bits, ANNOUNCEMENT_BRANCH_ACKNOWLEDGEMENT);
    *announcement = (Announcement){.kind = kind};
    announcement->has_address = kind == ANNOUNCEMENT_COMMAND || kind > ANNOUNCEMENT_ACKNOWLEDGEMENT;
    announcement->is_applicable = !announcement->has_address || match_address(reader);
    switch (announcement->kind) {
    case ANNOUNCEMENT_COMMAND:
        read_command(bits, &announcement->command);
        break;
    case ANNOUNCEMENT_BIAS:
        announcement->bias_group = (uint8_t)read_unsigned(bits, 2);
        announcement->bias = validate_magnitude(bits, 2 * read_signed(bits, 2));
        break;
    case ANNOUNCEMENT_ACKNOWLEDGEMENT:
        announcement->since = read_optional_second(reader);
        announcement->second = read_optional_second(reader);
        announcement->is_applicable = match_ranges(reader);
        break;
    case ANNOUNCEMENT_ALERT_ACKNOWLEDGEMENT:
        announcement->second = reader->beacon_second - read_golomb(bits, 2);
        break;
    case ANNOUNCEMENT_ADMISSION:
        announcement->stream_id = (uint32_t)read_unsigned(bits, ADMISSION_BITS);
        announcement->is_provisional = read_unsigned(bits, 1);
        break;
    case ANNOUNCEMENT_BRANCH_ACKNOWLEDGEMENT:
        announcement->stream_id = (uint32_t)read_unsigned(bits, 32);
        announcement->second = reader->beacon_second - read_golomb(bits, 7);
    }
    return announcement->kind != ANNOUNCEMENT_END && !bits->is_malformed;
}
