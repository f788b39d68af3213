#include "beacon.h"

#include "grants.h"

static void read_session(BitReader *bits, Beacon *beacon) {
    Session *session = &beacon->session;
    beacon->second = (int64_t)read_unsigned(bits, 36) - (INT64_C(1) << 35);
    session->epoch = read_unsigned(bits, (int)read_unsigned(bits, 5) + 1 + 32);
    session->generation = read_golomb(bits, 0);
    session->address_count = validate_field(bits, read_golomb(bits, 5) + 1, 1, MAX_ADDRESS_COUNT);
    int64_t time_error = read_golomb(bits, 0);
    session->time_error = (uint8_t)validate_field(bits, time_error, 0, UNKNOWN_TIME_ERROR);
}

static bool is_authentic(const Provisioning *own, const BitReader *body, const Beacon *beacon) {
    Blake2s hash;
    start_mac(&hash, own->beacon_key, "beacon/5");
    hash_context(&hash, &beacon->session, beacon->second);
    hash_bytes(&hash, body->bytes, (size_t)body->size);
    return finish_mac(&hash, 32) == load_big_endian(body->bytes + body->size, BEACON_MAC_BYTES);
}

AnnouncementReader start_announcements(const Provisioning *own, const Beacon *beacon) {
    return (AnnouncementReader){beacon->announcements, beacon->second, own->address,
                                beacon->session.address_count};
}

static BitReader skip_announcements(const Provisioning *own, const Beacon *beacon) {
    AnnouncementReader reader = start_announcements(own, beacon);
    for (Announcement announcement; read_announcement(&reader, &announcement);) continue;
    return reader.bits;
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
    beacon->renews_lease = read_unsigned(&bits, 1);
    beacon->copy_count = (uint8_t)(read_unary(&bits, 5) + 1);
    beacon->copy_index = (uint8_t)read_unsigned(&bits, count_bits(beacon->copy_count - 1u));
    validate_field(&bits, beacon->copy_index, 0, beacon->copy_count - 1);
    beacon->announcements = bits;
    beacon->grants = skip_announcements(own, beacon);
    return has_valid_grants(own, beacon);
}
