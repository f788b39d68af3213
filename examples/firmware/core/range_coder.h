/* The range coder. It keeps only a window of its output, so a body can exceed the RAM. */
#ifndef ROKSTAD_RANGE_CODER_H
#define ROKSTAD_RANGE_CODER_H

#include "integers.h"

/* Receives the `size` bytes of a body from the byte `start`. */
typedef struct {
    uint8_t *bytes;
    int32_t start, size;
} Window;

typedef struct {
    Window window;
    uint64_t low, range;
    /* A carry can still change `pending_count` bytes: `pending_byte`, and then bytes of 0xFF. */
    int32_t pending_count;
    uint8_t pending_byte;
    /* The number of final bytes, and the same without trailing zero bytes. */
    int32_t byte_count, body_size;
} RangeCoder;

void start_coder(RangeCoder *coder, Window window);
/* Codes the interval `[low, high)` of `[0, 65536)`. */
void encode_interval(RangeCoder *coder, int64_t low, int64_t high);
/* Codes the low `bit_count` bits of `value`. */
void encode_bits(RangeCoder *coder, int64_t value, int bit_count);
/* Returns the size of the whole body. */
int32_t finish_coder(RangeCoder *coder);

#endif
