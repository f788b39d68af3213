/* Integer operations with the semantics that docs/reference/protocol.md states. */
#ifndef ROKSTAD_INTEGERS_H
#define ROKSTAD_INTEGERS_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

static inline int64_t select_min(int64_t a, int64_t b) { return a < b ? a : b; }

static inline int64_t select_max(int64_t a, int64_t b) { return a > b ? a : b; }

static inline int64_t compute_magnitude(int64_t value) { return value < 0 ? -value : value; }

/* `value // divisor`, for a positive `divisor`. */
static inline int64_t divide_floor(int64_t value, int64_t divisor) {
    return value / divisor - (value % divisor < 0);
}

/* `value % divisor`, for a positive `divisor`. */
static inline int64_t compute_modulo(int64_t value, int64_t divisor) {
    return value - divide_floor(value, divisor) * divisor;
}

/* An arithmetic shift, which C leaves to the implementation for a negative `value`. */
static inline int64_t shift_right(int64_t value, int bit_count) {
    return value < 0 ? ~(~value >> bit_count) : value >> bit_count;
}

/* The bit length of `value`. */
static inline int count_bits(uint64_t value) {
    int bit_count = 0;
    for (; value; value >>= 1) bit_count++;
    return bit_count;
}

/* Each store returns the address after the `size` bytes that it wrote. */
static inline uint8_t *store_big_endian(uint8_t *bytes, uint64_t value, int size) {
    for (int index = size; index--; value >>= 8) bytes[index] = (uint8_t)value;
    return bytes + size;
}

static inline uint8_t *store_little_endian(uint8_t *bytes, uint64_t value, int size) {
    for (int index = 0; index < size; index++, value >>= 8) bytes[index] = (uint8_t)value;
    return bytes + size;
}

static inline uint64_t load_big_endian(const uint8_t *bytes, int size) {
    uint64_t value = 0;
    for (int index = 0; index < size; index++) value = value << 8 | bytes[index];
    return value;
}

static inline uint64_t load_little_endian(const uint8_t *bytes, int size) {
    uint64_t value = 0;
    while (size--) value = value << 8 | bytes[size];
    return value;
}

#endif
