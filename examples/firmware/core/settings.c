#include "settings.h"

#include <string.h>

#include "uplink.h"

/* The first stored byte. The settings of radio format 2 had no version, and at most 88 bytes. */
#define SETTINGS_VERSION 3

_Static_assert(SETTINGS_BYTES <= MAX_SETTINGS_BYTES, "the settings exceed their record");

void load_settings(Settings *settings, Flash *flash, uint32_t new_series_id) {
    uint8_t stored[MAX_SETTINGS_BYTES];
    *settings = (Settings){
        .rate = INITIAL_RATE,
        .session.address_count = 1,
        .acknowledged_until = NO_SECOND,
        .stored_second = NO_SECOND,
    };
    if (mount_flash(flash, new_series_id, stored) != SETTINGS_BYTES) return;
    BitReader bits = {.bytes = stored, .size = SETTINGS_BYTES};
    if (read_unsigned(&bits, 8) != SETTINGS_VERSION) return;
    read_rate(&bits, &settings->rate);
    settings->session.epoch = read_unsigned(&bits, 64);
    settings->session.generation = (int64_t)read_unsigned(&bits, 64);
    settings->session.address_count = (int32_t)read_unsigned(&bits, 16);
    settings->acknowledged_until = (int64_t)read_unsigned(&bits, 64);
    settings->stored_second = (int64_t)read_unsigned(&bits, 64);
    settings->admission = (uint8_t)read_unsigned(&bits, 8);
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
    write_unsigned(&bits, settings->admission, 8);
}

static uint32_t compute_admission_id(uint64_t epoch, int64_t generation) {
    uint8_t context[CONTEXT_BYTES];
    pack_context(context, &(Session){epoch, generation, 0}, 0);
    return update_crc(0, context, sizeof context) | 1;
}

static uint64_t compute_token(const Provisioning *own, const Flash *flash, uint32_t admission_id) {
    Blake2s hash;
    start_tag(&hash, own, flash, "admit/5");
    hash_integer(&hash, admission_id, 4);
    return finish_mac(&hash, 32);
}

void set_admission(Settings *settings, bool is_admitted) {
    settings->admission = is_admitted ? ADMISSION_ADMITTED : ADMISSION_DISPLACED;
    if (!is_admitted) settings->rate = INITIAL_RATE;
}

void apply_command(Settings *settings, const Provisioning *own, const Flash *flash,
                   const Command *command) {
    Rate *rate = &settings->rate;
    uint64_t epoch = settings->session.epoch;
    if (epoch < rate->epoch || (epoch == rate->epoch && command->counter <= rate->counter)) return;
    if (command->has_token) {
        rate->admission_id = compute_admission_id(epoch, command->generation);
        set_admission(settings, command->token == compute_token(own, flash, rate->admission_id));
    }
    if (!rate->admission_id) return;
    rate->epoch = epoch;
    rate->counter = command->counter;
    rate->standing = command->standing;
    rate->coding = command->coding;
    if (command->has_limits) {
        rate->low = command->low;
        rate->high = command->high;
    }
}
