#include "settings.h"

#include <string.h>

#include "schedule.h"
#include "uplink.h"

_Static_assert(sizeof(Settings) <= MAX_SETTINGS_BYTES, "the settings exceed their record");

void load_settings(Settings *settings, Flash *flash, uint32_t new_series_id) {
    uint8_t stored[MAX_SETTINGS_BYTES];
    *settings = (Settings){
        .rate.mode = MODE_NONE,
        .session.address_count = 1,
        .acknowledged_until = NO_SECOND,
        .beacon_second = NO_SECOND,
    };
    if (mount_flash(flash, new_series_id, stored) == sizeof *settings) {
        memcpy(settings, stored, sizeof *settings);
    }
}

static uint64_t compute_token(const Provisioning *own, const Flash *flash, const Session *session) {
    Blake2s hash;
    start_tag(&hash, own, flash, "admit/2");
    hash_context(&hash, session, 0);
    return finish_mac(&hash, 32);
}

static void apply_setups(Settings *settings, const Provisioning *own, const Flash *flash,
                         const Beacon *beacon) {
    GrantReader reader;
    const Grant *grant = &reader.grant;
    Cursors cursors = {{0}};
    allocate_roll_call(own, beacon, &cursors);
    for (start_grants(&reader, own, beacon); read_grant(&reader);) {
        Slot slot = allocate_slot(own, beacon, &cursors, grant->end, grant->terms.size);
        if (slot.start_us == NO_SLOT || grant->terms.kind != GRANT_SETUP) continue;
        if (compute_address(own, grant->end, grant->rank) != own->address) continue;
        memcpy(settings->limits, grant->limits.symbols, sizeof settings->limits);
        memcpy(settings->has_limit, grant->limits.is_set, sizeof settings->has_limit);
        if (grant->has_token) {
            bool is_own = grant->token == compute_token(own, flash, &beacon->session);
            settings->admission = is_own ? ADMISSION_ADMITTED : ADMISSION_DISPLACED;
        }
    }
}

void update_settings(Settings *settings, const Provisioning *own, Flash *flash,
                     const Beacon *beacon) {
    uint8_t previous[sizeof *settings];
    settings->beacon_second = beacon->second;
    memcpy(previous, settings, sizeof previous);
    if (!are_equal_sessions(&settings->session, &beacon->session)) {
        settings->session = beacon->session;
        settings->admission = ADMISSION_UNKNOWN;
    }
    const Rate *command = &beacon->command;
    if (command->epoch > settings->rate.epoch ||
        (command->epoch == settings->rate.epoch && command->counter > settings->rate.counter)) {
        settings->rate = *command;
    }
    apply_setups(settings, own, flash, beacon);
    if (settings->admission == ADMISSION_ADMITTED && beacon->is_acknowledged) {
        int64_t until = select_min(beacon->acknowledged_until, get_next_second(flash));
        if (until > settings->acknowledged_until && until > find_oldest_second(flash)) {
            settings->acknowledged_until = until;
        }
    }
    if (memcmp(previous, settings, sizeof previous)) {
        write_settings(flash, (const uint8_t *)settings, sizeof *settings);
    }
}
