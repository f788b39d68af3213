/* A sensor's provisioning, and the parameters that beacons give it. */
#ifndef ROKSTAD_LINK_H
#define ROKSTAD_LINK_H

#include "blake2s.h"

/* The size of a packet buffer. The radio must carry no longer packet. */
#define MAX_PACKET_BYTES 255
/* The microseconds of a second. */
#define MICROSECONDS INT64_C(1000000)
/* The `tag_bits` that a message or a report codes as 0. */
#define MESSAGE_TAG_BITS 32
/* The `tag_bits` that a syndrome codes as 0. */
#define SYNDROME_TAG_BITS 40
/* Stands for a second that does not exist. */
#define NO_SECOND INT64_MIN
/* The `time_error` of a time for which no bound is known. */
#define UNKNOWN_TIME_ERROR 31

/* It is constant, so it can stay in program memory. */
typedef struct {
    uint8_t sensor_key[KEY_BYTES], beacon_key[KEY_BYTES];
    double error_bound;
    int32_t address, interval_seconds, block_length, stride, offset;
    int32_t bytes_per_second, overhead, guard_us, delay_us, jitter_us, max_packet_bytes, duty_us;
} Provisioning;

/* An epoch is `number << 32 | nonce`, which preserves its order. */
typedef struct {
    uint64_t epoch;
    int64_t generation;
    int32_t address_count;
    uint8_t time_error;
} Session;

static inline bool are_equal_sessions(const Session *a, const Session *b) {
    return a->epoch == b->epoch && a->generation == b->generation &&
           a->address_count == b->address_count && a->time_error == b->time_error;
}

/* `tag_bits` is 0 for a packet without a tag. */
static inline int32_t get_min_size(int tag_bits) { return tag_bits ? (tag_bits + 24) / 8 : 1; }

/* The parity of the seconds in which a beacon can start. */
static inline int64_t get_beacon_phase(const Provisioning *own) { return (own->offset + 1) % 2; }

/* The function `at(end, rank)`. */
static inline int64_t compute_address(const Provisioning *own, int64_t end, int64_t rank) {
    int64_t length = own->block_length;
    return compute_modulo(end % length * own->stride + own->offset, length) + rank * length;
}

/* Hashes `context(second)`. */
static inline void hash_context(Blake2s *hash, const Session *session, int64_t second) {
    hash_integer(hash, (uint64_t)second, 8);
    hash_integer(hash, session->epoch, 8);
    hash_integer(hash, (uint64_t)session->generation, 8);
    hash_integer(hash, session->time_error, 4);
    hash_integer(hash, (uint64_t)session->address_count, 4);
}

#endif
