/* The lines of a live instrument as a clock that continues while the machine is paused. The lines
 * of the pause arrive in a burst, which puts their count ahead of the local clock. */
#ifndef ROKSTAD_INPUT_CLOCK_H
#define ROKSTAD_INPUT_CLOCK_H

#include <stdint.h>

/* After the local time `start_us`, the lines gained `gain_us` on the local clock. */
typedef struct {
    int64_t start_us, gain_us;
} Burst;

/* Notes that the line number `total_count` has just arrived. Returns a burst once the input is
 * regular again, and otherwise a `gain_us` of 0. */
Burst record_lines(int64_t total_count, int64_t now_us);

#endif
