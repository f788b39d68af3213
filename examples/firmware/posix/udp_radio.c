#include "udp_radio.h"

#include <err.h>
#include <netdb.h>
#include <poll.h>
#include <string.h>
#include <sys/socket.h>

#include "machine.h"

#define MAGIC "RK"
/* The version of a subscription and of its reply, and that of packets. */
#define VERSION 4
#define BASE_VERSION 2
/* The size of the magic, the version, the kind and the first 8-byte field. */
#define HEADER_BYTES 12
/* The size of a datagram's MAC. */
#define MAC_BYTES 16
/* The limit of the beacons that wait for their time on air. */
#define MAX_PENDING_BEACONS 16
/* A round trip has at most this many subscriptions. */
#define MAX_SUBSCRIPTIONS (REPLY_TIMEOUT_US / RETRY_INTERVAL_US)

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
    /* The subscriptions of the round trip have the nonces from `first_nonce`. */
    uint64_t first_nonce, subscription_count;
    int64_t sent_times_us[MAX_SUBSCRIPTIONS];
    Measurement measurement;
    bool has_measurement;
} radio;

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
    data[2] = kind == SUBSCRIPTION ? VERSION : BASE_VERSION;
    data[3] = kind;
    store_big_endian(data + 4, field, 8);
    memcpy(data + HEADER_BYTES, packet, size);
    compute_mac(data, HEADER_BYTES + size, data + HEADER_BYTES + size);
    /* An error is a lost packet, from which the link protocol recovers. */
    send(radio.descriptor, data, HEADER_BYTES + size + MAC_BYTES, 0);
}

void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size) {
    send_datagram(UPLINK, (uint64_t)local_us, packet, (size_t)size);
}

static void receive_time(uint64_t nonce, const uint8_t *content) {
    uint64_t index = nonce - radio.first_nonce;
    if (radio.has_measurement || index >= radio.subscription_count) return;
    int64_t link_us = (int64_t)load_big_endian(content, 8), now_us = read_local_us();
    int64_t sent_us = radio.sent_times_us[index];
    radio.has_measurement = now_us - sent_us < REPLY_TIMEOUT_US;
    radio.measurement = (Measurement){sent_us, {link_us - now_us, link_us - sent_us}, link_us,
                                      (int64_t)load_big_endian(content + 8, 8),
                                      (int64_t)load_big_endian(content + 16, 8)};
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

void start_round_trip(void) {
    radio.first_nonce = draw_random_bits();
    radio.subscription_count = 0;
    radio.has_measurement = false;
}

void send_subscription(int64_t now_us, const SensorTime *time) {
    uint8_t content[24], *field = content;
    if (radio.subscription_count == MAX_SUBSCRIPTIONS) return;
    radio.sent_times_us[radio.subscription_count] = now_us;
    field = store_big_endian(field, (uint64_t)time->min_link_us, 8);
    field = store_big_endian(field, (uint64_t)time->link_us, 8);
    store_big_endian(field, (uint64_t)time->error_us, 8);
    send_datagram(SUBSCRIPTION, radio.first_nonce + radio.subscription_count++, content, 24);
}

void poll_radio(int timeout_ms) {
    struct pollfd request = {.fd = radio.descriptor, .events = POLLIN};
    if (poll(&request, 1, timeout_ms) <= 0) return;
    uint8_t data[HEADER_BYTES + MAX_PACKET_BYTES + MAC_BYTES], *content = data + HEADER_BYTES;
    ssize_t body_size = recv(radio.descriptor, data, sizeof data, MSG_DONTWAIT) - MAC_BYTES;
    if (body_size <= HEADER_BYTES || !is_authentic(data, (size_t)body_size)) return;
    int32_t size = (int32_t)body_size - HEADER_BYTES;
    uint64_t field = load_big_endian(data + 4, 8);
    if (data[2] == BASE_VERSION && data[3] == DOWNLINK) queue_beacon((int64_t)field, content, size);
    if (data[2] == VERSION && data[3] == TIME_REPLY && size == 24) receive_time(field, content);
}

const Measurement *get_measurement(void) {
    return radio.has_measurement ? &radio.measurement : NULL;
}

void deliver_beacons(Sensor *sensor, int64_t link_us) {
    for (int index = 0; index < radio.pending_count; index++) {
        const PendingBeacon *beacon = &radio.pending[index];
        if (beacon->end_us > link_us) continue;
        receive_beacon(sensor, beacon->bytes, beacon->size, beacon->end_us);
        drop_beacon(index--);
    }
}
