/* The sensor's inputs: boots, samples and beacons. Its outputs are in transmitter.c. */
#include "sensor.h"

#include <string.h>

/* A longer time without a beacon restarts the backoff of alerts. */
#define BACKOFF_RESET_SECONDS 16
/* While readings are unacknowledged, the acknowledged time alone is stored at this interval. */
#define STORE_INTERVAL_SECONDS 600
/* A retention horizon is a multiple of this, and at least this old. */
#define DAY_SECONDS 86400

void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id,
                 uint16_t boot_id) {
    memset(sensor, 0, sizeof *sensor);
    sensor->own = own;
    sensor->boot_id = boot_id;
    sensor->crossing.second = sensor->crossing.beyond_second = NO_SECOND;
    load_settings(&sensor->settings, &sensor->flash, new_series_id);
    sensor->beacon.second = sensor->settings.stored_second;
}

void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value) {
    int64_t symbol = quantize_value(value, sensor->own->error_bound);
    bool is_new = clock_id == LINK_CLOCK_ID && second >= get_next_second(&sensor->flash);
    append_symbol(&sensor->flash, clock_id, second, symbol);
    if (is_new) detect_crossing(&sensor->crossing, &sensor->settings.rate, second, symbol);
}

void doubt_downtime(Sensor *sensor) {
    sensor->doubted_second = select_max(get_next_second(&sensor->flash), 0);
    sensor->is_downtime_doubted = true;
}

bool is_withheld(const Sensor *sensor, int64_t start, int64_t end) {
    Run run;
    return sensor->is_downtime_doubted &&
           find_gap(&sensor->flash, select_max(start, sensor->doubted_second), &run) &&
           select_max(start, run.gap_start) < end;
}

static void renew_lease(Sensor *sensor) {
    const Beacon *beacon = &sensor->beacon;
    int64_t duration = 80 * sensor->own->block_length / beacon->session.address_count;
    if (sensor->lease_end <= beacon->second) sensor->lease_start = beacon->second + 1;
    sensor->lease_end = beacon->second + 1 + select_min(select_max(duration, 16), 120);
}

/* Returns whether `beacon` asks `own` for an introduction, or for a block with `second`. */
static bool has_own_request(const Provisioning *own, const Beacon *beacon, int64_t second) {
    GrantReader reader;
    const Grant *grant = &reader.grant;
    Cursors cursors = {{0}};
    for (start_grants(&reader, own, beacon); read_grant(&reader);) {
        if (allocate_slot(own, beacon, &cursors, grant).start_us == NO_SLOT) continue;
        if (grant->address != own->address || !has_block(&grant->terms)) continue;
        if (grant->terms.kind == GRANT_INTRODUCTION) return true;
        if (grant->start <= second && second < grant->end) return true;
    }
    return false;
}

/* Applies the announcements with or without an address. Returns the `until` of the last
 * acknowledgement among them, or NO_SECOND. */
static int64_t apply_announcements(Sensor *sensor, bool has_address) {
    Settings *settings = &sensor->settings;
    AnnouncementReader reader = start_announcements(sensor->own, &sensor->beacon);
    int64_t until = NO_SECOND;
    for (Announcement announcement; read_announcement(&reader, &announcement);) {
        if (!announcement.is_applicable || announcement.has_address != has_address) continue;
        switch (announcement.kind) {
        case ANNOUNCEMENT_COMMAND:
            apply_command(settings, sensor->own, &sensor->flash, &announcement.command);
            break;
        case ANNOUNCEMENT_BIAS:
            sensor->biases[announcement.bias_group] = announcement.bias;
            break;
        case ANNOUNCEMENT_ACKNOWLEDGEMENT:
            until = announcement.second;
            break;
        case ANNOUNCEMENT_ALERT_ACKNOWLEDGEMENT:
            clear_crossing(&sensor->crossing, announcement.second + 1);
            break;
        case ANNOUNCEMENT_RENEWAL:
            set_admission(settings, announcement.admission_id == settings->rate.admission_id);
        }
    }
    return until;
}

/* Returns whether the acknowledged time has advanced and must be stored. */
static bool apply_acknowledgement(Sensor *sensor, int64_t until) {
    Settings *settings = &sensor->settings;
    int64_t next_second = get_next_second(&sensor->flash);
    until = select_min(until, next_second);
    if (settings->admission != ADMISSION_ADMITTED || until <= settings->acknowledged_until ||
        until <= find_oldest_second(&sensor->flash)) {
        return false;
    }
    settings->acknowledged_until = until;
    clear_crossing(&sensor->crossing, until);
    return until == next_second ||
           sensor->beacon.second >= settings->stored_second + STORE_INTERVAL_SECONDS;
}

static void verify_downtime(Sensor *sensor, int64_t until) {
    Run run;
    if (!sensor->is_downtime_doubted) return;
    /* Expired seconds are acknowledged without being stored, so the first unexpired one decides. */
    if (until > sensor->doubted_second && until <= sensor->beacon.second - DAY_SECONDS &&
        divide_floor(until, DAY_SECONDS) * DAY_SECONDS == until) {
        sensor->doubted_second = until;
    }
    if (!find_gap(&sensor->flash, sensor->doubted_second, &run)) {
        sensor->is_downtime_doubted = false;
        return;
    }
    int64_t first_second = select_max(run.gap_start, sensor->doubted_second);
    if (until > first_second) {
        abandon_gap(&sensor->flash, &run);
    } else {
        sensor->is_downtime_doubted = !has_own_request(sensor->own, &sensor->beacon, first_second);
    }
}

static void start_session(Sensor *sensor) {
    Settings *settings = &sensor->settings;
    settings->session = sensor->beacon.session;
    if (settings->admission == ADMISSION_ADMITTED) settings->admission = ADMISSION_UNKNOWN;
    memset(sensor->biases, 0, sizeof sensor->biases);
    sensor->crossing.backoff_second = sensor->beacon.second;
}

/* Steps 5 to 9 of accepting a beacon. */
static void apply_beacon(Sensor *sensor) {
    Settings *settings = &sensor->settings;
    const Beacon *beacon = &sensor->beacon;
    uint8_t previous[SETTINGS_BYTES], current[SETTINGS_BYTES];
    pack_settings(settings, previous);
    if (!are_equal_sessions(&settings->session, &beacon->session)) start_session(sensor);
    if (has_own_request(sensor->own, beacon, NO_SECOND)) settings->admission = ADMISSION_UNKNOWN;
    apply_announcements(sensor, true);
    int64_t until = apply_announcements(sensor, false);
    verify_downtime(sensor, until);
    if (beacon->renews_lease && settings->admission == ADMISSION_ADMITTED) renew_lease(sensor);
    pack_settings(settings, current);
    if (apply_acknowledgement(sensor, until) || memcmp(previous, current, SETTINGS_BYTES)) {
        settings->stored_second = beacon->second;
        pack_settings(settings, current);
        write_settings(&sensor->flash, current, SETTINGS_BYTES);
    }
}

bool receive_beacon(Sensor *sensor, const uint8_t *packet, int32_t size, int64_t local_us) {
    const Provisioning *own = sensor->own;
    const Session *session = &sensor->settings.session;
    int64_t link_us = convert_to_link_time(&sensor->clock, local_us);
    int64_t previous_second = sensor->beacon.second;
    Beacon beacon = {
        .second = 2 * divide_floor(link_us + MICROSECONDS / 2, 2 * MICROSECONDS),
        .session = *session,
    };
    if (size > MAX_PACKET_BYTES || !parse_beacon(own, packet, size, &beacon)) return false;
    bool is_newer = beacon.session.epoch == session->epoch ? beacon.second > previous_second
                                                           : beacon.session.epoch > session->epoch;
    bool is_first = !sensor->clock.is_set;
    Instant end = {local_us, compute_beacon_end(own, &beacon)};
    if (!is_newer || !synchronize_clock(&sensor->clock, end, own->jitter_us)) return false;
    if (is_first || beacon.second < previous_second) {
        sensor->lease_end = NO_SECOND;
        sensor->credit = (DutyCredit){0, beacon.second};
    }
    if (beacon.second > previous_second + BACKOFF_RESET_SECONDS) {
        sensor->crossing.backoff_second = beacon.second;
    }
    memcpy(sensor->downlink, packet, (size_t)size);
    beacon.announcements.bytes = beacon.grants.bytes = sensor->downlink;
    sensor->beacon = beacon;
    apply_beacon(sensor);
    return true;
}
