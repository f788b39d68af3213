/* Keyed and personalized BLAKE2s (RFC 7693). */
#ifndef ROKSTAD_BLAKE2S_H
#define ROKSTAD_BLAKE2S_H

#include "integers.h"

/* The size of every key. */
#define KEY_BYTES 32

typedef struct {
    uint32_t state[8];
    uint32_t byte_count;
    uint8_t buffer[64];
    uint8_t digest_size;
} Blake2s;

/* `key` may be NULL. `purpose` is the personalization, of at most 8 characters. */
void start_hash(Blake2s *hash, const uint8_t *key, const char *purpose, int digest_size);
void hash_bytes(Blake2s *hash, const uint8_t *bytes, size_t size);
/* Hashes the low `size` bytes of `value`, big-endian. */
void hash_integer(Blake2s *hash, uint64_t value, int size);
void finish_hash(Blake2s *hash, uint8_t *digest);

/* `MAC(key, purpose, message, bit_count)`, with the message hashed between the two calls. */
void start_mac(Blake2s *hash, const uint8_t *key, const char *purpose);
uint64_t finish_mac(Blake2s *hash, int bit_count);

#endif
