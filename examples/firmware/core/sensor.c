/* The sensor's inputs: boots, samples and beacons. Its outputs are in transmitter.c. */
#include "sensor.h"

#include <string.h>

/* A longer time without a beacon restarts the backoff of alerts. */
#define BACKOFF_RESET_SECONDS 16
/* While readings are unacknowledged, the acknowledged time alone is stored at this interval. */
#define STORE_INTERVAL_SECONDS 600

void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id, uint32_t nonce) {
    uint8_t stored[MAX_SETTINGS_BYTES];
    memset(sensor, 0, sizeof *sensor);
    sensor->own = own;
    sensor->is_cell_known = true;
    sensor->crossing.second = sensor->crossing.beyond_second = NO_SECOND;
    nonce %= UINT32_C(1) << NONCE_BITS;
    size_t size = mount_flash(&sensor->flash, new_series_id, nonce, stored);
    unpack_settings(&sensor->settings, stored, size);
    sensor->admission = create_admission(sensor->flash.stream_id);
    sensor->beacon.second = sensor->settings.stored_second;
}

Admission *get_admission(Sensor *sensor) {
    uint32_t stream_id = sensor->flash.stream_id;
    if (sensor->admission.stream_id != stream_id) sensor->admission = create_admission(stream_id);
    return &sensor->admission;
}

void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value,
                   uint8_t time_error) {
    int64_t symbol = quantize_value(value, sensor->own->error_bound);
    bool is_new = second >= get_next_second(&sensor->flash);
    append_symbol(&sensor->flash, clock_id, second, symbol, time_error);
    if (clock_id != LINK_CLOCK_ID) {
        /* The crossing's second may have been unstamped. */
        sensor->crossing.second = sensor->crossing.beyond_second = NO_SECOND;
    } else if (is_new) {
        detect_crossing(&sensor->crossing, &sensor->settings.rate, second, symbol);
    }
}

static void renew_lease(Sensor *sensor) {
    const Beacon *beacon = &sensor->beacon;
    int64_t duration = 80 * sensor->own->block_length / beacon->session.address_count;
    if (sensor->lease_end <= beacon->second) sensor->lease_start = beacon->second + 1;
    sensor->lease_end = beacon->second + 1 + select_min(select_max(duration, 16), 120);
}

static void apply_command(Sensor *sensor, const Command *command) {
    Rate *rate = &sensor->settings.rate;
    uint64_t epoch = sensor->beacon.session.epoch;
    if (epoch < rate->epoch || (epoch == rate->epoch && command->counter <= rate->counter)) return;
    sensor->is_cell_known = true;
    rate->epoch = epoch;
    rate->counter = command->counter;
    rate->standing = command->standing;
    rate->coding = command->coding;
    if (command->has_limits) {
        rate->low = command->low;
        rate->high = command->high;
    }
}

/* Applies the announcements with or without an address. Returns the `until` of the last
 * acknowledgement among them that means this device, or else the argument. */
static int64_t apply_announcements(Sensor *sensor, bool has_address, int64_t until) {
    const Beacon *beacon = &sensor->beacon;
    Admission *admission = &sensor->admission;
    AnnouncementReader reader = start_announcements(sensor->own, beacon);
    for (Announcement item; read_announcement(&reader, &item);) {
        if (!item.is_applicable || item.has_address != has_address) continue;
        switch (item.kind) {
        case ANNOUNCEMENT_COMMAND:
            if (!is_unknown(admission)) apply_command(sensor, &item.command);
            break;
        case ANNOUNCEMENT_BIAS:
            sensor->biases[item.bias_group] = item.bias;
            break;
        case ANNOUNCEMENT_ACKNOWLEDGEMENT:
            if (renew_admission(admission, &item, beacon->second) && item.second != NO_SECOND) {
                until = item.second;
            }
            break;
        case ANNOUNCEMENT_ALERT_ACKNOWLEDGEMENT:
            clear_crossing(&sensor->crossing, item.second + 1);
            break;
        case ANNOUNCEMENT_ADMISSION:
            apply_admission(admission, &item, beacon->second);
            break;
        case ANNOUNCEMENT_BRANCH_ACKNOWLEDGEMENT:
            if (item.stream_id == admission->stream_id) until = item.second;
        }
    }
    return until;
}

/* Returns whether the acknowledged time has advanced and must be stored. */
static bool apply_acknowledgement(Sensor *sensor, int64_t until) {
    Settings *settings = &sensor->settings;
    int64_t next_second = get_next_second(&sensor->flash);
    until = select_min(until, next_second);
    if (until <= settings->acknowledged_until || until <= find_oldest_second(&sensor->flash)) {
        return false;
    }
    settings->acknowledged_until = until;
    clear_crossing(&sensor->crossing, until);
    return until == next_second ||
           sensor->beacon.second >= settings->stored_second + STORE_INTERVAL_SECONDS;
}

static void start_session(Sensor *sensor) {
    sensor->settings.session = sensor->beacon.session;
    if (sensor->admission.state == STATE_ADMITTED) sensor->admission.state = STATE_REPORTED;
    sensor->is_cell_known = false;
    memset(sensor->biases, 0, sizeof sensor->biases);
    sensor->crossing.backoff_second = sensor->beacon.second;
}

/* Steps 5 to 8 of accepting a beacon. */
static void apply_beacon(Sensor *sensor) {
    Settings *settings = &sensor->settings;
    const Beacon *beacon = &sensor->beacon;
    uint8_t previous[SETTINGS_BYTES], current[SETTINGS_BYTES];
    pack_settings(settings, previous);
    if (!are_equal_sessions(&settings->session, &beacon->session)) start_session(sensor);
    int64_t until = apply_announcements(sensor, true, NO_SECOND);
    until = apply_announcements(sensor, false, until);
    int state = sensor->admission.state;
    sensor->may_claim = state != STATE_ADMITTED && sensor->admission.stream_id;
    sensor->is_cell_known |= state == STATE_ADMITTED;
    if (beacon->renews_lease && sensor->is_cell_known && state != STATE_DISPLACED) {
        renew_lease(sensor);
    }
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
    int64_t second = divide_floor(link_us + MICROSECONDS / 2, MICROSECONDS);
    int64_t previous_second = sensor->beacon.second;
    Beacon beacon = {
        .second = second - compute_modulo(second - get_beacon_phase(own), 2),
        .session = *session,
    };
    if (size > MAX_PACKET_BYTES || !parse_beacon(own, packet, size, &beacon)) return false;
    bool is_newer = beacon.session.epoch == session->epoch ? beacon.second > previous_second
                                                           : beacon.session.epoch > session->epoch;
    bool is_first = !sensor->clock.is_set;
    Instant end = {local_us, compute_beacon_end(own, &beacon)};
    if (!is_newer || !synchronize_clock(&sensor->clock, end, own->jitter_us)) return false;
    Admission *admission = get_admission(sensor);
    if (is_first || beacon.second < previous_second) {
        admission->confirmed_second = NO_SECOND;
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
