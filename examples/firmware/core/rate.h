/* A rate: all that the collector has told one sensor. */
#ifndef ROKSTAD_RATE_H
#define ROKSTAD_RATE_H

#include "bits.h"

/* The size of a serialized rate. */
#define RATE_BYTES 51
/* The value of an absent limit. */
#define NO_LIMIT INT64_MIN
/* The rate of a new flash. */
#define INITIAL_RATE ((Rate){.low = NO_LIMIT, .high = NO_LIMIT})

/* All fields are 0 in a rate without a coding. */
typedef struct {
    int32_t granted_size, activity_offset;
    bool is_syndrome;
    uint8_t tag_bits, profile, activity_weight;
} Coding;

/* All fields are 0 in a rate without a standing grant. */
typedef struct {
    int32_t size;
    uint16_t start_ms;
    uint8_t bias_group;
} StandingGrant;

typedef struct {
    uint64_t epoch;
    int64_t counter, low, high;
    Coding coding;
    StandingGrant standing;
} Rate;

void write_rate(BitWriter *bits, const Rate *rate);
void read_rate(BitReader *bits, Rate *rate);

#endif
