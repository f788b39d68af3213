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
#define SLEW_MARK_BYTES 44
/* A smaller change of the slews' sum is not written. */
#define MAX_UNSAVED_SLEW_US 20000
/* An older mark is rewritten, since a slew after it must exceed the drift that its age allows. */
#define MAX_MARK_AGE_US (60 * MICROSECONDS)

typedef struct {
    int64_t monotonic_us, raw_us;
} ClockPair;

/* The sum of the slews until an instant, and the machine's clocks at that instant. */
typedef struct {
    int64_t slew_us;
    ClockPair clocks;
    int64_t suspended_us;
} ClockState;

/* Protects the state at the start of the current interval. */
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static ClockState state;
/* The fields of the slew mark. */
static uint64_t mark_clock_id;
static ClockState saved_state;
static bool has_mark;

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

static bool is_suspend(int64_t gain_us, int64_t elapsed_us) {
    return compute_magnitude(gain_us) > 2 * elapsed_us * MAX_SLEW_PERCENT / 100;
}

static bool is_slew(int64_t gain_us, int64_t elapsed_us) {
    return compute_magnitude(gain_us) > elapsed_us * MAX_DRIFT_PPM / MICROSECONDS &&
           !is_suspend(gain_us, elapsed_us);
}

static ClockState create_state(int64_t slew_us, ClockPair now) {
    int64_t monotonic_us = read_clock_us(CLOCK_BOOTTIME);
    return (ClockState){slew_us, now, monotonic_us - read_clock_us(CLOCK_MONOTONIC)};
}

int64_t read_monotonic_us(void) {
    pthread_mutex_lock(&mutex);
    ClockPair now = read_clock_pair();
    int64_t elapsed_us = now.raw_us - state.clocks.raw_us;
    int64_t gain_us = now.monotonic_us - state.clocks.monotonic_us - elapsed_us;
    int64_t slew_us = state.slew_us + (is_slew(gain_us, elapsed_us) ? gain_us : 0);
    if (is_suspend(gain_us, elapsed_us) || elapsed_us >= RATE_INTERVAL_US) {
        state = create_state(slew_us, now);
    }
    pthread_mutex_unlock(&mutex);
    return now.monotonic_us - slew_us;
}

int64_t read_system_us(void) { return read_clock_us(CLOCK_REALTIME); }

/* The slew between two states, over which a suspend is not evident from the rate. */
static int64_t compute_slew(ClockState earlier, ClockState later) {
    int64_t elapsed_us = later.clocks.raw_us - earlier.clocks.raw_us;
    int64_t gain_us = later.clocks.monotonic_us - earlier.clocks.monotonic_us - elapsed_us;
    /* The raw clock stops in a suspend on Linux. On macOS it continues, and suspended_us is 0. */
    gain_us -= select_max(0, later.suspended_us - earlier.suspended_us);
    return is_slew(gain_us, elapsed_us) ? gain_us : 0;
}

static void encode_mark(uint8_t *bytes) {
    memcpy(bytes, &mark_clock_id, 8);
    memcpy(bytes + 8, &saved_state, sizeof saved_state);
    size_t size = SLEW_MARK_BYTES - 4;
    store_little_endian(bytes + size, update_crc(0, bytes, size) & CHECKSUM_MASK, 4);
}

void resume_slew_mark(uint64_t clock_id) {
    uint8_t bytes[SLEW_MARK_BYTES], expected[SLEW_MARK_BYTES];
    mark_clock_id = clock_id;
    read_nor(SLEW_MARK_ADDRESS, bytes, sizeof bytes);
    memcpy(&saved_state, bytes + 8, sizeof saved_state);
    encode_mark(expected);
    state = create_state(0, read_clock_pair());
    has_mark = !memcmp(bytes, expected, sizeof bytes);
    if (has_mark) state.slew_us = saved_state.slew_us + compute_slew(saved_state, state);
}

void save_slew_mark(void) {
    pthread_mutex_lock(&mutex);
    ClockState current = state;
    pthread_mutex_unlock(&mutex);
    if (has_mark &&
        compute_magnitude(current.slew_us - saved_state.slew_us) <= MAX_UNSAVED_SLEW_US &&
        compute_magnitude(current.clocks.monotonic_us - saved_state.clocks.monotonic_us) <=
            MAX_MARK_AGE_US) {
        return;
    }
    uint8_t bytes[SLEW_MARK_BYTES];
    saved_state = current;
    has_mark = true;
    encode_mark(bytes);
    overwrite_nor(SLEW_MARK_ADDRESS, bytes, sizeof bytes);
}
