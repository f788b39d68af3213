#include "input_clock.h"

#include "link.h"

/* The line rate is compared over intervals of at least this length, which end at a line. */
#define MIN_INTERVAL_US 500000
/* An interval is regular if its lines, at their mean period, take its length within this time. */
#define MAX_JITTER_US 300000
/* The mean period needs this many regular intervals. */
#define MIN_REGULAR_COUNT 5
/* After this many irregular intervals in a row, the period has changed. */
#define MAX_IRREGULAR_COUNT 60
/* A smaller gain is no burst. */
#define MIN_GAIN_US 600000

/* The start of the current interval, and the number of lines until then. */
static int64_t start_us, start_line_count;
/* The totals of the regular intervals. */
static int64_t regular_count, regular_us, regular_line_count;
/* The irregular intervals since the last regular one. */
static int64_t irregular_count;
static Burst burst;

static Burst add_interval(int64_t line_count, int64_t elapsed_us) {
    Burst result = {0, 0};
    int64_t gain_us = 0;
    if (regular_count) {
        double period_us = (double)regular_us / (double)regular_line_count;
        gain_us = (int64_t)((double)line_count * period_us) - elapsed_us;
    }
    if (compute_magnitude(gain_us) <= MAX_JITTER_US) {
        if (irregular_count && burst.gain_us >= MIN_GAIN_US) result = burst;
        irregular_count = 0;
        regular_count++;
        regular_us += elapsed_us;
        regular_line_count += line_count;
    } else if (regular_count < MIN_REGULAR_COUNT || irregular_count == MAX_IRREGULAR_COUNT) {
        regular_count = regular_us = regular_line_count = irregular_count = 0;
    } else {
        if (!irregular_count++) burst = (Burst){start_us, 0};
        burst.gain_us += gain_us;
    }
    return result;
}

Burst record_lines(int64_t total_count, int64_t now_us) {
    Burst result = {0, 0};
    if (start_line_count) {
        if (now_us - start_us < MIN_INTERVAL_US) return result;
        result = add_interval(total_count - start_line_count, now_us - start_us);
    }
    start_us = now_us;
    start_line_count = total_count;
    return result;
}
