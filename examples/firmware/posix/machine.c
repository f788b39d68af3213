#include "machine.h"

#include <err.h>
#include <stdio.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "link.h"

/* Linux stops its other clocks during a suspend. macOS does not, and has no CLOCK_BOOTTIME. */
#ifndef CLOCK_BOOTTIME
#define CLOCK_BOOTTIME CLOCK_MONOTONIC
#endif

static int64_t read_clock_us(clockid_t clock_id) {
    struct timespec now;
    clock_gettime(clock_id, &now);
    return now.tv_sec * MICROSECONDS + now.tv_nsec / 1000;
}

int64_t read_local_us(void) {
    static _Atomic int64_t suspended_us = INT64_MIN;
    /* A delay between these two reads can only lower their difference. */
    int64_t boot_us = read_clock_us(CLOCK_BOOTTIME);
    int64_t difference_us = boot_us - read_clock_us(CLOCK_MONOTONIC);
    if (difference_us > suspended_us) suspended_us = difference_us;
    return read_clock_us(CLOCK_MONOTONIC_RAW) + suspended_us;
}

int64_t read_system_us(void) { return read_clock_us(CLOCK_REALTIME); }

uint64_t derive_clock_id(void) {
    static const char *const paths[] = {"/proc/sys/kernel/random/boot_id",
                                        "/proc/self/timens_offsets"};
    Blake2s hash;
    uint8_t bytes[256] = {0};
    start_hash(&hash, bytes, "clock", 8);
    for (int index = 0; index < 2; index++) {
        FILE *file = fopen(paths[index], "rb");
        if (!file && !index) return draw_random_bits() | 1;
        if (!file) continue;
        hash_bytes(&hash, bytes, fread(bytes, 1, sizeof bytes, file));
        fclose(file);
    }
    finish_hash(&hash, bytes);
    return load_big_endian(bytes, 8) | 1;
}

uint64_t draw_random_bits(void) {
    uint64_t bits;
    if (getentropy(&bits, sizeof bits)) err(1, "cannot get random bits");
    return bits;
}
