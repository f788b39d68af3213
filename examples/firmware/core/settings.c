#include "settings.h"

#include <string.h>

/* The first stored byte. The settings of radio format 2 had no version, and at most 88 bytes. */
#define SETTINGS_VERSION 4
/* Version 3 has this many obsolete bytes after the rate, and one in place of `time_error`. */
#define OBSOLETE_BYTES 4

_Static_assert(SETTINGS_BYTES <= MAX_SETTINGS_BYTES, "the settings exceed their record");

void unpack_settings(Settings *settings, const uint8_t *bytes, size_t size) {
    *settings = (Settings){
        .rate = INITIAL_RATE,
        .session.address_count = 1,
        .acknowledged_until = NO_SECOND,
        .stored_second = NO_SECOND,
    };
    bool is_current = size == SETTINGS_BYTES;
    if (!is_current && size != SETTINGS_BYTES + OBSOLETE_BYTES) return;
    BitReader bits = {.bytes = bytes, .size = (int32_t)size};
    if (read_unsigned(&bits, 8) != (is_current ? SETTINGS_VERSION : 3)) return;
    read_rate(&bits, &settings->rate);
    bits.position += is_current ? 0 : 8 * OBSOLETE_BYTES;
    settings->session.epoch = read_unsigned(&bits, 64);
    settings->session.generation = (int64_t)read_unsigned(&bits, 64);
    settings->session.address_count = (int32_t)read_unsigned(&bits, 16);
    settings->acknowledged_until = (int64_t)read_unsigned(&bits, 64);
    settings->stored_second = (int64_t)read_unsigned(&bits, 64);
    settings->session.time_error = is_current ? (uint8_t)read_unsigned(&bits, 8) : 0;
}

void pack_settings(const Settings *settings, uint8_t *bytes) {
    BitWriter bits = {memset(bytes, 0, SETTINGS_BYTES), SETTINGS_BYTES, 0};
    write_unsigned(&bits, SETTINGS_VERSION, 8);
    write_rate(&bits, &settings->rate);
    write_unsigned(&bits, settings->session.epoch, 64);
    write_unsigned(&bits, (uint64_t)settings->session.generation, 64);
    write_unsigned(&bits, (uint64_t)settings->session.address_count, 16);
    write_unsigned(&bits, (uint64_t)settings->acknowledged_until, 64);
    write_unsigned(&bits, (uint64_t)settings->stored_second, 64);
    write_unsigned(&bits, settings->session.time_error, 8);
}
