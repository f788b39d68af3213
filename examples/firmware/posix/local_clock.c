#include "local_clock.h"

#include <pthread.h>
#include <string.h>
#include <time.h>

#include "nor_file.h"
#include "udp_radio.h"

/* Linux stops CLOCK_MONOTONIC during a suspend. macOS does not, and has no CLOCK_BOOTTIME. */
#ifndef CLOCK_BOOTTIME
#define CLOCK_BOOTTIME CLOCK_MONOTONIC
#endif

/* The clocks' rates are compared over this interval, in which the error of a read is negligible. */
#define RATE_INTERVAL_US MICROSECONDS
/* The address and the size of the slew mark in sector 0. */
#define SLEW_MARK_ADDRESS 3880
#define SLEW_MARK_BYTES 20
/* A smaller change of the slews' sum is not written. */
#define MAX_UNSAVED_SLEW_US 20000

typedef struct {
    int64_t monotonic_us, raw_us;
} ClockPair;

/* Protects the start of the current interval, and the sum of the slews before it. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static ClockPair interval_start;
static int64_t total_slew_us;
/* The fields of the slew mark. */
static uint64_t mark_clock_id;
static int64_t saved_slew_us;

static int64_t read_clock_us(clockid_t clock_id) {
    struct timespec now;
    clock_gettime(clock_id, &now);
    return now.tv_sec * MICROSECONDS + now.tv_nsec / 1000;
}

/* Returns the least interrupted of three attempts. */
static ClockPair read_clock_pair(void) {
    ClockPair pair = {0, 0};
    int64_t min_duration_us = INT64_MAX;
    for (int attempt = 0; attempt < 3; attempt++) {
        int64_t raw_us = read_clock_us(CLOCK_MONOTONIC_RAW);
        int64_t monotonic_us = read_clock_us(CLOCK_BOOTTIME);
        int64_t duration_us = read_clock_us(CLOCK_MONOTONIC_RAW) - raw_us;
        if (duration_us >= min_duration_us) continue;
        min_duration_us = duration_us;
        pair = (ClockPair){monotonic_us, raw_us};
    }
    return pair;
}

int64_t read_monotonic_us(void) {
    pthread_mutex_lock(&mutex);
    ClockPair now = read_clock_pair();
    int64_t elapsed_us = now.raw_us - interval_start.raw_us;
    int64_t gain_us = now.monotonic_us - interval_start.monotonic_us - elapsed_us;
    int64_t magnitude_us = compute_magnitude(gain_us);
    bool is_suspend = magnitude_us > 2 * elapsed_us * MAX_SLEW_PERCENT / 100;
    bool is_slew = !is_suspend && magnitude_us > elapsed_us * MAX_DRIFT_PPM / MICROSECONDS;
    int64_t slew_us = total_slew_us + (is_slew ? gain_us : 0);
    if (is_suspend || elapsed_us >= RATE_INTERVAL_US) {
        interval_start = now;
        total_slew_us = slew_us;
    }
    pthread_mutex_unlock(&mutex);
    return now.monotonic_us - slew_us;
}

int64_t read_system_us(void) { return read_clock_us(CLOCK_REALTIME); }

static void encode_mark(int64_t slew_us, uint8_t *bytes) {
    memcpy(bytes, &mark_clock_id, 8);
    memcpy(bytes + 8, &slew_us, 8);
    store_little_endian(bytes + 16, update_crc(0, bytes, 16) & CHECKSUM_MASK, 4);
}

void resume_slew_mark(uint64_t clock_id) {
    uint8_t bytes[SLEW_MARK_BYTES], expected[SLEW_MARK_BYTES];
    int64_t slew_us;
    mark_clock_id = clock_id;
    read_nor(SLEW_MARK_ADDRESS, bytes, sizeof bytes);
    memcpy(&slew_us, bytes + 8, 8);
    encode_mark(slew_us, expected);
    if (!memcmp(bytes, expected, sizeof bytes)) total_slew_us = saved_slew_us = slew_us;
    interval_start = read_clock_pair();
}

void save_slew_mark(void) {
    pthread_mutex_lock(&mutex);
    int64_t slew_us = total_slew_us;
    pthread_mutex_unlock(&mutex);
    if (compute_magnitude(slew_us - saved_slew_us) <= MAX_UNSAVED_SLEW_US) return;
    uint8_t bytes[SLEW_MARK_BYTES];
    encode_mark(slew_us, bytes);
    overwrite_nor(SLEW_MARK_ADDRESS, bytes, sizeof bytes);
    saved_slew_us = slew_us;
}
