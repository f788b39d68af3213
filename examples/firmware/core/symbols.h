/* Symbols and the quantizer, which is the only floating-point code. */
#ifndef ROKSTAD_SYMBOLS_H
#define ROKSTAD_SYMBOLS_H

#include "integers.h"

/* The second has no sample. */
#define MISSING (INT64_C(1) << 30)
/* The second is before the first sample or after the newest. */
#define ABSENT (MISSING + 1)
/* The flash no longer holds the second. */
#define OVERWRITTEN (MISSING + 2)

static inline bool is_index(int64_t symbol) { return -MISSING < symbol && symbol < MISSING; }

/* A NaN `value` means no sample. */
int64_t quantize_value(double value, double error_bound);

#endif
