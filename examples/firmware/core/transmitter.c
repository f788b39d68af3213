/* The sensor's outputs: which packet it sends in which slot. */
#include <string.h>

#include "sensor.h"
#include "uplink.h"

/* The alert cells are used for this many seconds after a beacon. */
#define ALERT_TIMEOUT_SECONDS 120
/* The greatest age of an alert in the slot of a block. */
#define MAX_SUBSTITUTED_ALERT_AGE 3

/* The function `draw(second, divisor)`. */
static int64_t draw_index(const Sensor *sensor, int64_t second, int64_t divisor) {
    Blake2s hash;
    start_tag(&hash, sensor->own, &sensor->flash, "draw/5");
    hash_integer(&hash, sensor->boot_id, 2);
    hash_integer(&hash, (uint64_t)second, 8);
    return (int64_t)finish_mac(&hash, 16) % divisor;
}

static bool is_usable(Slot slot) {
    return slot.start_us != NO_SLOT && slot.size <= MAX_PACKET_BYTES;
}

static BitWriter start_packet(Sensor *sensor, Slot slot) {
    memset(sensor->uplink, 0, sizeof sensor->uplink);
    return (BitWriter){sensor->uplink, slot.size, 0};
}

/* A `size` of 0 means that there is no packet. */
static void send_packet(Sensor *sensor, Slot slot, int32_t size) {
    int64_t second = divide_floor(slot.start_us, MICROSECONDS);
    if (!size || !consume_credit(sensor->own, &sensor->credit, second, size)) return;
    transmit_packet(convert_to_local_time(&sensor->clock, slot.start_us), sensor->uplink, size);
}

/* Returns false if the crossing's alert does not fit `slot`. */
static bool send_alert(Sensor *sensor, int64_t second, Slot slot) {
    const Crossing *crossing = &sensor->crossing;
    int32_t size = encode_alert(sensor->own, &sensor->flash, crossing->second, crossing->symbol,
                                second - crossing->second, start_packet(sensor, slot));
    send_packet(sensor, slot, size);
    return size > 0;
}

/* Returns whether an alert replaces the first packet of a block in `slot`. */
static bool substitute_alert(Sensor *sensor, int64_t second, Slot slot) {
    int64_t crossing_second = sensor->crossing.second;
    return second <= crossing_second + MAX_SUBSTITUTED_ALERT_AGE &&
           slot.start_us >= crossing_second * MICROSECONDS + sensor->own->delay_us &&
           send_alert(sensor, second, slot);
}

static bool is_displaced(const Sensor *sensor) {
    return sensor->settings.admission == ADMISSION_DISPLACED;
}

static void answer_grant(Sensor *sensor, const Grant *grant, Slot slot) {
    const Provisioning *own = sensor->own;
    const Terms *terms = &grant->terms;
    const Rate *rate = &sensor->settings.rate;
    if (has_block(terms) && is_withheld(sensor, grant->start, grant->end)) return;
    if (is_first_packet(terms) && substitute_alert(sensor, grant->second, slot)) return;
    Status status = {&sensor->flash, &sensor->beacon, rate, sensor->boot_id, is_displaced(sensor)};
    BitWriter packet = start_packet(sensor, slot);
    int32_t size = 0;
    if (terms->kind == GRANT_CLAIM) {
        write_unsigned(&packet, (uint64_t)own->address, 16);
        size = pad_writer(&packet);
    } else if (has_block(terms) && grant->start < get_next_second(&sensor->flash)) {
        size = encode_granted_block(own, &sensor->flash, grant, rate->counter, packet);
    } else if (!has_block(terms) && terms->tag_bits) {
        size = encode_report(own, &status, terms, packet);
    }
    if (!size && (terms->tag_bits || terms->kind == GRANT_CALL)) {
        sensor->uplink[size++] = compute_presence(own, &status);
    }
    send_packet(sensor, slot, size);
}

static bool should_answer(const Sensor *sensor, const Grant *grant) {
    int kind = grant->terms.kind;
    bool is_own = grant->address == sensor->own->address;
    if (kind == GRANT_CLAIM ? !is_displaced(sensor) : !is_own) return false;
    if (!is_displaced(sensor) && kind != GRANT_IDENTITY) return true;
    bool is_allowed =
        kind == GRANT_CALL || kind == GRANT_SERIES || kind == GRANT_IDENTITY || kind == GRANT_CLAIM;
    return is_allowed && draw_index(sensor, sensor->beacon.second, 2) == 0;
}

void transmit_answers(Sensor *sensor, int64_t second) {
    if (!sensor->clock.is_set || second >= sensor->beacon.second + GRANT_SECONDS) return;
    GrantReader reader;
    const Grant *grant = &reader.grant;
    Cursors cursors = {{0}};
    for (start_grants(&reader, sensor->own, &sensor->beacon); read_grant(&reader);) {
        if (grant->second != second) continue;
        Slot slot = allocate_slot(sensor->own, &sensor->beacon, &cursors, grant);
        if (is_usable(slot) && should_answer(sensor, grant)) answer_grant(sensor, grant, slot);
    }
}

static void send_standing_packet(Sensor *sensor, int64_t second) {
    const Provisioning *own = sensor->own;
    const Rate *rate = &sensor->settings.rate;
    Slot slot = find_standing_slot(own, &rate->standing, second);
    if (!is_usable(slot) || slot.size < get_min_size(rate->coding.tag_bits)) return;
    if (is_withheld(sensor, second + 1 - own->block_length, second + 1)) return;
    if (substitute_alert(sensor, second, slot)) return;
    Block block = {&sensor->flash, second + 1 - own->block_length, own->block_length, true};
    if (block.start >= get_next_second(&sensor->flash)) return;
    int32_t bias = sensor->biases[rate->standing.bias_group];
    BitWriter packet = start_packet(sensor, slot);
    send_packet(sensor, slot, encode_block_packet(own, &block, rate, bias, NULL, packet));
}

static void send_contended_alert(Sensor *sensor, int64_t second) {
    const Provisioning *own = sensor->own;
    const Crossing *crossing = &sensor->crossing;
    if (crossing->second == NO_SECOND || second < crossing->second) return;
    int cell_count = count_alert_cells(own, sensor->beacon.session.address_count, second);
    int exponent = compute_backoff_exponent(crossing, second, compute_alert_period(own));
    int64_t index = draw_index(sensor, second, select_max(1 << exponent, cell_count));
    if (index >= cell_count) return;
    send_alert(sensor, second, locate_alert_slot(own, second, cell_count - index));
}

void transmit_ungranted_packets(Sensor *sensor, int64_t second) {
    if (!sensor->clock.is_set || second > sensor->beacon.second + ALERT_TIMEOUT_SECONDS) return;
    if (sensor->lease_start <= second && second < sensor->lease_end) {
        send_standing_packet(sensor, second);
    }
    send_contended_alert(sensor, second);
}
