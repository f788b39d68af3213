#include "sensor.h"

#include <string.h>

#include "uplink.h"

/* A sample beyond a limit is a crossing after this many seconds without one. */
#define CROSSING_GAP_SECONDS 30
/* The greatest age of an alert in the alert slot. */
#define MAX_ALERT_AGE 15
/* An alert is repeated in at least one of this many alert slots, on average. */
#define MAX_ALERT_DIVISOR 3
/* The greatest age of an alert in the slot of a block. */
#define MAX_SUBSTITUTED_ALERT_AGE 5

/* An interval of link time. */
typedef struct {
    int64_t start_us, end_us;
} Interval;

void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id) {
    memset(sensor, 0, sizeof *sensor);
    sensor->own = own;
    sensor->beyond_second = sensor->crossing_second = NO_SECOND;
    load_settings(&sensor->settings, &sensor->flash, new_series_id);
}

static bool is_beyond_limits(const Settings *settings, int64_t symbol) {
    return symbol != MISSING && ((settings->has_limit[0] && symbol <= settings->limits[0]) ||
                                 (settings->has_limit[1] && symbol >= settings->limits[1]));
}

void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value) {
    int64_t symbol = quantize_value(value, sensor->own->error_bound);
    bool is_new = clock_id == LINK_CLOCK_ID && second >= get_next_second(&sensor->flash);
    append_symbol(&sensor->flash, clock_id, second, symbol);
    if (!is_new || !is_beyond_limits(&sensor->settings, symbol)) return;
    if (second > sensor->beyond_second + CROSSING_GAP_SECONDS) {
        sensor->crossing_second = second;
        sensor->crossing_symbol = symbol;
    }
    sensor->beyond_second = second;
}

bool receive_beacon(Sensor *sensor, const uint8_t *packet, int32_t size, int64_t local_us) {
    const Provisioning *own = sensor->own;
    const Settings *settings = &sensor->settings;
    int64_t link_us = convert_to_link_time(&sensor->clock, local_us);
    Beacon beacon = {
        .second = 2 * divide_floor(link_us + MICROSECONDS / 2, 2 * MICROSECONDS),
        .session = settings->session,
    };
    if (size > MAX_PACKET_BYTES || !parse_beacon(own, packet, size, &beacon)) return false;
    bool is_newer = beacon.session.epoch == settings->session.epoch
                        ? beacon.second > settings->beacon_second
                        : beacon.session.epoch > settings->session.epoch;
    Instant end = {local_us, compute_beacon_end(own, &beacon)};
    bool is_first =
        !sensor->clock.is_set || !are_equal_sessions(&beacon.session, &settings->session);
    if (!is_newer || !synchronize_clock(&sensor->clock, end, own->jitter_us)) return false;
    if (is_first) sensor->session_second = beacon.second;
    memcpy(sensor->downlink, packet, (size_t)size);
    beacon.roll_call.bits.bytes = beacon.grants.bytes = sensor->downlink;
    sensor->beacon = beacon;
    update_settings(&sensor->settings, own, &sensor->flash, &sensor->beacon);
    return true;
}

/* The function `draw(second, divisor)`. */
static bool draw_bernoulli(const Sensor *sensor, int64_t second, int64_t divisor) {
    Blake2s hash;
    start_tag(&hash, sensor->own, &sensor->flash, "draw/2");
    hash_integer(&hash, (uint64_t)second, 8);
    return finish_mac(&hash, 16) % (uint64_t)divisor == 0;
}

static bool is_due(Slot slot, Interval interval) {
    return interval.start_us <= slot.start_us && slot.start_us < interval.end_us &&
           slot.size <= MAX_PACKET_BYTES;
}

static BitWriter start_packet(Sensor *sensor, Slot slot) {
    memset(sensor->uplink, 0, sizeof sensor->uplink);
    return (BitWriter){sensor->uplink, slot.size, 0};
}

/* Returns false if `size` is 0, which means that there is no packet. */
static bool send_packet(Sensor *sensor, Slot slot, int32_t size) {
    int64_t local_us = convert_to_local_time(&sensor->clock, slot.start_us);
    if (size) transmit_packet(local_us, sensor->uplink, size);
    return size > 0;
}

static void send_presence(Sensor *sensor, Slot slot) {
    bool is_admitted = sensor->settings.admission == ADMISSION_ADMITTED;
    int64_t second = sensor->beacon.second;
    sensor->uplink[0] = compute_presence(sensor->own, &sensor->flash, second, is_admitted);
    send_packet(sensor, slot, 1);
}

/* Returns false unless the last crossing is at most `max_age` old and its alert fits `slot`. */
static bool send_alert(Sensor *sensor, Slot slot, int max_age) {
    int64_t second = divide_floor(slot.start_us, MICROSECONDS), crossing = sensor->crossing_second;
    if (second > crossing + max_age) return false;
    if (slot.start_us < crossing * MICROSECONDS + sensor->own->delay_us) return false;
    int32_t size = encode_alert(sensor->own, &sensor->flash, crossing, sensor->crossing_symbol,
                                second - crossing, start_packet(sensor, slot));
    return send_packet(sensor, slot, size);
}

static Block select_block(Sensor *sensor, int64_t end, int span) {
    int32_t count = span * sensor->own->block_length;
    return (Block){&sensor->flash, end - count, count};
}

static void answer_grant(Sensor *sensor, const Grant *grant, Slot slot) {
    const Terms *terms = &grant->terms;
    Block block = select_block(sensor, grant->end, terms->span);
    int32_t size = 0;
    if (terms->span && terms->tag_bits && send_alert(sensor, slot, MAX_SUBSTITUTED_ALERT_AGE)) {
        return;
    }
    BitWriter packet = start_packet(sensor, slot);
    if (terms->span && block.start < get_next_second(&sensor->flash)) {
        size = encode_granted_block(sensor->own, &block, grant, packet);
    } else if (!terms->span && terms->tag_bits) {
        size = encode_report(sensor->own, &sensor->flash, &sensor->beacon, &sensor->settings.rate,
                             terms, packet);
    }
    if (!send_packet(sensor, slot, size) && (terms->tag_bits || terms->kind == GRANT_SETUP)) {
        send_presence(sensor, slot);
    }
}

static bool is_overlooked(const Sensor *sensor, int64_t second) {
    return sensor->settings.admission == ADMISSION_UNKNOWN &&
           second >= sensor->session_second + 2 * sensor->own->block_length;
}

static void answer_beacon(Sensor *sensor, Interval interval) {
    bool is_displaced = sensor->settings.admission == ADMISSION_DISPLACED;
    bool is_drawn = draw_bernoulli(sensor, sensor->beacon.second, 2);
    if (is_displaced && !is_drawn) return;
    Cursors cursors = {{0}};
    Slot call = allocate_roll_call(sensor->own, &sensor->beacon, &cursors);
    if (is_due(call, interval) && (is_drawn || !is_overlooked(sensor, sensor->beacon.second))) {
        send_presence(sensor, call);
    }
    GrantReader reader;
    const Provisioning *own = sensor->own;
    const Grant *grant = &reader.grant;
    for (start_grants(&reader, own, &sensor->beacon); read_grant(&reader);) {
        Slot slot = allocate_slot(own, &sensor->beacon, &cursors, grant->end, grant->terms.size);
        if (compute_address(own, grant->end, grant->rank) != own->address) continue;
        if (is_due(slot, interval) && (!is_displaced || grant->terms.kind == GRANT_SERIES)) {
            answer_grant(sensor, grant, slot);
        }
    }
}

static void send_periodic_packet(Sensor *sensor, int64_t second, Slot slot) {
    const Rate *rate = &sensor->settings.rate;
    Block block = select_block(sensor, second + 1, 1);
    bool is_displaced = sensor->settings.admission == ADMISSION_DISPLACED;
    if (is_displaced || rate->mode == MODE_NONE) {
        bool has_zero_byte =
            is_displaced ? draw_bernoulli(sensor, second, 4) : is_overlooked(sensor, second);
        start_packet(sensor, slot);
        if (has_zero_byte) send_packet(sensor, slot, 1);
        return;
    }
    if (slot.size < get_min_size(rate->tag_bits)) return;
    if (send_alert(sensor, slot, MAX_SUBSTITUTED_ALERT_AGE)) return;
    if (block.start >= get_next_second(&sensor->flash)) return;
    BitWriter packet = start_packet(sensor, slot);
    send_packet(sensor, slot, encode_block_packet(sensor->own, &block, rate, 0, packet));
}

void transmit_due_packets(Sensor *sensor, int64_t start_us, int64_t end_us) {
    Interval interval = {start_us, end_us};
    int64_t second = divide_floor(start_us, MICROSECONDS);
    if (!sensor->clock.is_set || second < sensor->beacon.second) return;
    if (second < sensor->beacon.second + GRANT_SECONDS) answer_beacon(sensor, interval);
    Slot slot = find_periodic_slot(sensor->own, &sensor->beacon, second);
    if (is_due(slot, interval)) send_periodic_packet(sensor, second, slot);
    if (sensor->settings.admission == ADMISSION_DISPLACED) return;
    slot = find_alert_slot(sensor->own, &sensor->beacon, second);
    if (is_due(slot, interval) && sensor->crossing_second != NO_SECOND &&
        draw_bernoulli(sensor, second,
                       select_min(select_max(second - sensor->crossing_second, 1),
                                  MAX_ALERT_DIVISOR))) {
        send_alert(sensor, slot, MAX_ALERT_AGE);
    }
}
