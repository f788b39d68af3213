/* Hash-tree lanes, and a block's activity. */
#ifndef ROKSTAD_LANE_H
#define ROKSTAD_LANE_H

#include "flash.h"
#include "rate.h"

/* `A(n)`, in quarter bits. */
int32_t measure_activity(const Block *block);
/* Sets the last `bit_count` bits before `end`, which are zero, to the lane numbered `lane`. */
void encode_lane(const Block *block, const Coding *coding, uint64_t seed, int lane,
                 int32_t bit_count, uint8_t *end);

#endif
