#include "udp_radio.h"

#include <err.h>
#include <netdb.h>
#include <poll.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

/* The magic and the version. */
#define PREFIX "RK\2"
/* The size of the prefix, the kind and the first 8-byte field. */
#define HEADER_BYTES 12
/* The size of a datagram's MAC. */
#define MAC_BYTES 16
/* The limit of the beacons that wait for their time on air. */
#define MAX_PENDING_BEACONS 16
/* A slower time reply is ignored. */
#define MAX_ROUND_TRIP_US 400000
/* A larger correction of the clock needs two replies. */
#define MAX_CORRECTION_US 300000

/* Linux stops CLOCK_MONOTONIC during a suspend. macOS does not, and has no CLOCK_BOOTTIME. */
#ifndef CLOCK_BOOTTIME
#define CLOCK_BOOTTIME CLOCK_MONOTONIC
#endif

enum { SUBSCRIPTION, UPLINK, DOWNLINK, TIME_REPLY };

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
    int64_t sent_us, offset_us, proposed_offset_us, proposed_link_us;
    bool has_offset, has_proposal;
} radio;

int64_t read_monotonic_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return now.tv_sec * MICROSECONDS + now.tv_nsec / 1000;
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
    return !difference && !memcmp(data, PREFIX, 3);
}

static void send_datagram(uint8_t kind, uint64_t field, const uint8_t *packet, size_t size) {
    uint8_t data[HEADER_BYTES + MAX_PACKET_BYTES + MAC_BYTES] = PREFIX;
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

/* The offset nearest to `estimate_us` at which the gateway can have read `link_us`. */
static int64_t clamp_offset(int64_t estimate_us, int64_t link_us, int64_t now_us) {
    return select_max(link_us - now_us, select_min(estimate_us, link_us - radio.sent_us));
}

static bool is_plausible(int64_t offset_us, int64_t link_us, int64_t now_us) {
    int64_t correction_us = clamp_offset(offset_us, link_us, now_us) - offset_us;
    return compute_magnitude(correction_us) <= MAX_CORRECTION_US;
}

static void receive_time(int64_t link_us, int64_t verified_us) {
    int64_t now_us = read_monotonic_us();
    if (now_us - radio.sent_us > MAX_ROUND_TRIP_US) return;
    if (radio.has_offset && is_plausible(radio.offset_us, link_us, now_us)) {
        radio.offset_us = clamp_offset(radio.offset_us, link_us, now_us);
        radio.has_proposal = false;
    } else if (!radio.has_proposal || !is_plausible(radio.proposed_offset_us, link_us, now_us)) {
        radio.proposed_offset_us = link_us - (radio.sent_us + now_us) / 2;
        radio.proposed_link_us = link_us;
        radio.has_proposal = true;
    } else if (radio.proposed_link_us < verified_us && verified_us <= link_us) {
        radio.offset_us = clamp_offset(radio.proposed_offset_us, link_us, now_us);
        radio.has_offset = true;
        radio.has_proposal = false;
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

void poll_radio(int timeout_ms) {
    int64_t offset_us, interval_us = get_link_offset(&offset_us) ? 2 * MICROSECONDS : 700000;
    if (read_monotonic_us() - radio.sent_us >= interval_us) {
        radio.nonce = draw_random_bits();
        radio.sent_us = read_monotonic_us();
        send_datagram(SUBSCRIPTION, radio.nonce, NULL, 0);
    }
    struct pollfd request = {.fd = radio.descriptor, .events = POLLIN};
    if (poll(&request, 1, timeout_ms) <= 0) return;
    uint8_t data[HEADER_BYTES + MAX_PACKET_BYTES + MAC_BYTES], *content = data + HEADER_BYTES;
    ssize_t body_size = recv(radio.descriptor, data, sizeof data, MSG_DONTWAIT) - MAC_BYTES;
    if (body_size <= HEADER_BYTES || !is_authentic(data, (size_t)body_size)) return;
    uint64_t field = load_big_endian(data + 4, 8);
    int32_t size = (int32_t)body_size - HEADER_BYTES;
    if (data[3] == DOWNLINK) queue_beacon((int64_t)field, content, size);
    if (data[3] == TIME_REPLY && size == 16 && field == radio.nonce) {
        receive_time((int64_t)load_big_endian(content, 8),
                     (int64_t)load_big_endian(content + 8, 8));
    }
}

bool get_link_offset(int64_t *offset_us) {
    *offset_us = radio.offset_us;
    return radio.has_offset && !radio.has_proposal;
}

void deliver_beacons(Sensor *sensor, int64_t link_us) {
    for (int index = 0; index < radio.pending_count; index++) {
        const PendingBeacon *beacon = &radio.pending[index];
        if (beacon->end_us > link_us) continue;
        receive_beacon(sensor, beacon->bytes, beacon->size, beacon->end_us);
        drop_beacon(index--);
    }
}
