#include "udp_radio.h"

#include <err.h>
#include <netdb.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <unistd.h>

#define MAGIC "RK"
/* The version of a time report and of a reply with references, and that of other datagrams. */
#define VERSION 3
#define BASE_VERSION 2
/* The size of the magic, the version, the kind and the first 8-byte field. */
#define HEADER_BYTES 12
/* The first two bytes of a nonce that requests clock references. */
#define REFERENCES_NONCE_PREFIX UINT64_C(0xD24B)
/* The size of a datagram's MAC. */
#define MAC_BYTES 16
/* The limit of the beacons that wait for their time on air. */
#define MAX_PENDING_BEACONS 16
/* After a longer interval between subscriptions, the local clock may have jumped. */
#define MAX_STALL_US (400 * MICROSECONDS)
/* A gateway whose last vote is older reaches no node. Its own clock is then trusted. */
#define MAX_VOTE_AGE_US (10 * MICROSECONDS)

enum { SUBSCRIPTION, UPLINK, DOWNLINK, TIME_REPLY, TIME_REPORT };

typedef struct {
    int64_t end_us;
    int32_t size;
    uint8_t bytes[MAX_PACKET_BYTES];
} PendingBeacon;

static struct {
    const Provisioning *own;
    int descriptor, pending_count;
    uint8_t key[KEY_BYTES];
    PendingBeacon pending[MAX_PENDING_BEACONS];
    uint64_t nonce;
    RadioClock clock;
    int64_t proposed_offset_us, proposed_link_us;
    /* The most that the clock can have gained since the last vote, by jumps and by a slew. */
    int64_t max_gain_us;
    bool has_offset;
} radio;

uint64_t derive_clock_id(void) {
    static const char *const paths[] = {"/proc/sys/kernel/random/boot_id",
                                        "/proc/self/timens_offsets"};
    Blake2s hash;
    uint8_t bytes[256] = {0};
    start_hash(&hash, bytes, "clock", 8);
    for (int index = 0; index < 2; index++) {
        FILE *file = fopen(paths[index], "rb");
        if (!file && !index) return draw_random_bits() | 1;
        if (!file) continue;
        hash_bytes(&hash, bytes, fread(bytes, 1, sizeof bytes, file));
        fclose(file);
    }
    finish_hash(&hash, bytes);
    return load_big_endian(bytes, 8) | 1;
}

uint64_t draw_random_bits(void) {
    uint64_t bits;
    if (getentropy(&bits, sizeof bits)) err(1, "cannot get random bits");
    return bits;
}

void open_radio(const Provisioning *own, const char *host, const char *port) {
    struct addrinfo hints = {.ai_socktype = SOCK_DGRAM}, *address;
    int status = getaddrinfo(host, port, &hints, &address);
    if (status) errx(2, "cannot resolve the gateway %s %s: %s", host, port, gai_strerror(status));
    radio.descriptor = socket(address->ai_family, SOCK_DGRAM, 0);
    if (connect(radio.descriptor, address->ai_addr, address->ai_addrlen)) err(1, "%s", host);
    freeaddrinfo(address);
    Blake2s hash;
    start_hash(&hash, own->beacon_key, "datagram", KEY_BYTES);
    finish_hash(&hash, radio.key);
    radio.own = own;
}

static void compute_mac(const uint8_t *body, size_t size, uint8_t *mac) {
    Blake2s hash;
    start_hash(&hash, radio.key, "", MAC_BYTES);
    hash_bytes(&hash, body, size);
    finish_hash(&hash, mac);
}

static bool is_authentic(const uint8_t *data, size_t body_size) {
    uint8_t mac[MAC_BYTES], difference = 0;
    compute_mac(data, body_size, mac);
    for (size_t index = 0; index < MAC_BYTES; index++) {
        difference |= mac[index] ^ data[body_size + index];
    }
    return !difference && !memcmp(data, MAGIC, 2);
}

static void send_datagram(uint8_t kind, uint64_t field, const uint8_t *packet, size_t size) {
    uint8_t data[HEADER_BYTES + MAX_PACKET_BYTES + MAC_BYTES] = MAGIC;
    data[2] = kind == TIME_REPORT ? VERSION : BASE_VERSION;
    data[3] = kind;
    store_big_endian(data + 4, field, 8);
    if (size) memcpy(data + HEADER_BYTES, packet, size);
    compute_mac(data, HEADER_BYTES + size, data + HEADER_BYTES + size);
    /* An error is a lost packet, from which the link protocol recovers. */
    send(radio.descriptor, data, HEADER_BYTES + size + MAC_BYTES, 0);
}

void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size) {
    send_datagram(UPLINK, (uint64_t)local_us, packet, (size_t)size);
}

/* The offset within the newest measurement that is nearest to `estimate_us`. */
static int64_t clamp_offset(int64_t estimate_us) {
    return select_max(radio.clock.low_us, select_min(estimate_us, radio.clock.high_us));
}

static bool is_plausible(int64_t offset_us) {
    return compute_magnitude(clamp_offset(offset_us) - offset_us) <= MAX_CORRECTION_US;
}

static void confirm_offset(int64_t estimate_us, int64_t verified_us) {
    radio.clock.offset_us = clamp_offset(estimate_us);
    int64_t voted_us = verified_us - radio.clock.offset_us, sent_us = radio.clock.sent_us;
    radio.clock.voted_us = sent_us - voted_us <= MAX_VOTE_AGE_US ? voted_us : sent_us;
    radio.has_offset = radio.clock.is_confirmed = true;
    radio.clock.is_contradicted = false;
    memcpy(radio.clock.confirmed_references, radio.clock.references, REFERENCES_BYTES);
}

static void receive_time(const uint8_t *content, bool has_references) {
    int64_t link_us = (int64_t)load_big_endian(content, 8);
    int64_t verified_us = (int64_t)load_big_endian(content + 8, 8);
    RadioClock *clock = &radio.clock;
    int64_t now_us = read_monotonic_us();
    if (clock->has_reply || now_us - clock->sent_us >= MAX_ROUND_TRIP_US) return;
    clock->has_reply = true;
    clock->is_confirmed = false;
    clock->low_us = link_us - now_us;
    clock->high_us = link_us - clock->sent_us;
    memset(clock->references, 0, REFERENCES_BYTES);
    if (has_references) memcpy(clock->references, content + 16, REFERENCES_BYTES);
    if (radio.has_offset && is_plausible(clock->offset_us)) {
        confirm_offset(clock->offset_us - MAX_DRIFT_PPM, verified_us);
    } else if (!clock->is_contradicted || !is_plausible(radio.proposed_offset_us)) {
        radio.proposed_offset_us = clock->low_us;
        radio.proposed_link_us = link_us;
        clock->contradicted_us = clock->sent_us;
        clock->is_contradicted = true;
    } else if (radio.proposed_link_us < verified_us && verified_us <= link_us) {
        confirm_offset(radio.proposed_offset_us, verified_us);
    }
    if (clock->is_confirmed) {
        radio.max_gain_us = select_min(radio.max_gain_us, link_us - verified_us);
    } else if (radio.has_offset && has_references &&
               clock->offset_us - clock->high_us > radio.max_gain_us + MICROSECONDS) {
        /* A gateway that sends no references accepts no report. The margin is for a jump that fits
         * between two subscriptions. */
        send_datagram(TIME_REPORT, (uint64_t)(now_us + clock->offset_us), NULL, 0);
    }
}

static void drop_beacon(int index) {
    radio.pending_count--;
    for (; index < radio.pending_count; index++) radio.pending[index] = radio.pending[index + 1];
}

static void queue_beacon(int64_t start_us, const uint8_t *packet, int32_t size) {
    if (radio.pending_count == MAX_PENDING_BEACONS) drop_beacon(0);
    PendingBeacon *beacon = &radio.pending[radio.pending_count++];
    beacon->end_us = start_us + compute_duration(radio.own, size);
    beacon->size = size;
    memcpy(beacon->bytes, packet, (size_t)size);
}

void send_subscription(void) {
    radio.nonce = REFERENCES_NONCE_PREFIX << 48 | draw_random_bits() >> 16;
    int64_t now_us = read_monotonic_us();
    int64_t interval_us = now_us - radio.clock.sent_us;
    radio.max_gain_us +=
        select_max(0, interval_us - MICROSECONDS) + interval_us * MAX_SLEW_PERCENT / 100;
    if (interval_us > MAX_STALL_US) radio.clock.is_confirmed = false;
    radio.clock.sent_us = now_us;
    radio.clock.has_reply = false;
    send_datagram(SUBSCRIPTION, radio.nonce, NULL, 0);
}

void poll_radio(int timeout_ms) {
    struct pollfd request = {.fd = radio.descriptor, .events = POLLIN};
    if (poll(&request, 1, timeout_ms) <= 0) return;
    uint8_t data[HEADER_BYTES + MAX_PACKET_BYTES + MAC_BYTES], *content = data + HEADER_BYTES;
    ssize_t body_size = recv(radio.descriptor, data, sizeof data, MSG_DONTWAIT) - MAC_BYTES;
    if (body_size <= HEADER_BYTES || !is_authentic(data, (size_t)body_size)) return;
    int32_t size = (int32_t)body_size - HEADER_BYTES;
    bool has_references = data[3] == TIME_REPLY && size == 16 + REFERENCES_BYTES;
    if (data[2] != (has_references ? VERSION : BASE_VERSION)) return;
    radio.clock.contact_us = read_monotonic_us();
    uint64_t field = load_big_endian(data + 4, 8);
    if (data[3] == DOWNLINK) queue_beacon((int64_t)field, content, size);
    if (data[3] == TIME_REPLY && (size == 16 || has_references) && field == radio.nonce) {
        receive_time(content, has_references);
    }
}

const RadioClock *get_radio_clock(void) { return &radio.clock; }

void deliver_beacons(Sensor *sensor, int64_t link_us) {
    for (int index = 0; index < radio.pending_count; index++) {
        const PendingBeacon *beacon = &radio.pending[index];
        if (beacon->end_us > link_us) continue;
        receive_beacon(sensor, beacon->bytes, beacon->size, beacon->end_us);
        drop_beacon(index--);
    }
}
