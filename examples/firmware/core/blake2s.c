#include "blake2s.h"

#include <string.h>

/* RFC 7693, section 2.6. */
static const uint32_t INITIAL_STATE[8] = {
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
};

/* The message schedule of section 2.7, with one word index per hexadecimal digit. */
static const uint64_t SCHEDULE[10] = {
    0x0123456789ABCDEF, 0xEA489FD61C02B753, 0xB8C052FDAE367194, 0x7931DCBE265A40F8,
    0x905724AFE1BC683D, 0x2C6A0B834D75FE19, 0xC51FED4A0763928B, 0xDB7EC13950F4862A,
    0x6FE9B308C2D714A5, 0xA2847615FB9E3CD0,
};

static uint32_t rotate_right(uint32_t word, int bit_count) {
    return word >> bit_count | word << (32 - bit_count);
}

static void compress_buffer(Blake2s *hash, bool is_last) {
    uint32_t v[16];
    memcpy(v, hash->state, sizeof hash->state);
    memcpy(v + 8, INITIAL_STATE, sizeof INITIAL_STATE);
    v[12] ^= hash->byte_count;
    if (is_last) v[14] = ~v[14];
    for (int round = 0; round < 10; round++) {
        /* Each step is half of the function G, on four columns and then on four diagonals. */
        for (int step = 0; step < 16; step++) {
            int a = step / 2 % 4, skew = step / 8, word = SCHEDULE[round] >> (60 - 4 * step) & 15;
            int b = 4 + (a + skew) % 4, c = 8 + (a + 2 * skew) % 4, d = 12 + (a + 3 * skew) % 4;
            v[a] += v[b] + (uint32_t)load_little_endian(hash->buffer + 4 * word, 4);
            v[d] = rotate_right(v[d] ^ v[a], step % 2 ? 8 : 16);
            v[c] += v[d];
            v[b] = rotate_right(v[b] ^ v[c], step % 2 ? 7 : 12);
        }
    }
    for (int index = 0; index < 8; index++) hash->state[index] ^= v[index] ^ v[index + 8];
    memset(hash->buffer, 0, sizeof hash->buffer);
}

void start_hash(Blake2s *hash, const uint8_t *key, const char *purpose, int digest_size) {
    *hash = (Blake2s){.digest_size = (uint8_t)digest_size};
    memcpy(hash->state, INITIAL_STATE, sizeof INITIAL_STATE);
    hash->state[0] ^= UINT32_C(0x01010000) | (key ? KEY_BYTES << 8 : 0) | (uint32_t)digest_size;
    for (int index = 0; purpose[index]; index++) {
        hash->state[6 + index / 4] ^= (uint32_t)purpose[index] << 8 * (index % 4);
    }
    if (!key) return;
    memcpy(hash->buffer, key, KEY_BYTES);
    hash->byte_count = sizeof hash->buffer;
}

void hash_bytes(Blake2s *hash, const uint8_t *bytes, size_t size) {
    for (size_t index = 0; index < size; index++) {
        bool is_full = hash->byte_count && hash->byte_count % sizeof hash->buffer == 0;
        if (is_full) compress_buffer(hash, false);
        hash->buffer[hash->byte_count++ % sizeof hash->buffer] = bytes[index];
    }
}

void hash_integer(Blake2s *hash, uint64_t value, int size) {
    uint8_t bytes[8];
    store_big_endian(bytes, value, size);
    hash_bytes(hash, bytes, (size_t)size);
}

void finish_hash(Blake2s *hash, uint8_t *digest) {
    compress_buffer(hash, true);
    for (int index = 0; index < hash->digest_size; index++) {
        digest[index] = (uint8_t)(hash->state[index / 4] >> 8 * (index % 4));
    }
}

void start_mac(Blake2s *hash, const uint8_t *key, const char *purpose) {
    start_hash(hash, key, purpose, 8);
}

uint64_t finish_mac(Blake2s *hash, int bit_count) {
    uint8_t digest[8];
    finish_hash(hash, digest);
    return load_big_endian(digest, 8) >> (64 - bit_count);
}
