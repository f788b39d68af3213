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
    start_tag(&hash, sensor->own, sensor->flash.stream_id, "draw/5");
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

static Status get_status(Sensor *sensor) {
    return (Status){&sensor->flash, &sensor->beacon, &sensor->settings.rate,
                    is_unknown(get_admission(sensor))};
}

static void send_presence(Sensor *sensor, Slot slot) {
    Status status = get_status(sensor);
    sensor->uplink[0] = compute_presence(sensor->own, &status);
    send_packet(sensor, slot, 1);
}

/* An unreported device sends this in place of a block. */
static void send_restart(Sensor *sensor, int64_t second, Slot slot) {
    int32_t size = encode_restart(sensor->own, &sensor->flash, second, start_packet(sensor, slot));
    if (size) {
        send_packet(sensor, slot, size);
    } else {
        send_presence(sensor, slot);
    }
}

/* Returns the size of the full answer, or 0 if there is none. */
static int32_t encode_answer(Sensor *sensor, const Grant *grant, BitWriter packet) {
    const Provisioning *own = sensor->own;
    Status status = get_status(sensor);
    if (grant->terms.kind == GRANT_CLAIM) {
        write_unsigned(&packet, (uint64_t)own->address, 16);
        return pad_writer(&packet);
    }
    if (!has_block(&grant->terms)) {
        return grant->terms.tag_bits ? encode_report(own, &status, grant, packet) : 0;
    }
    if (grant->start >= get_next_second(&sensor->flash)) return 0;
    return encode_granted_block(own, &sensor->flash, grant, status.rate->counter, packet);
}

static void answer_grant(Sensor *sensor, const Grant *grant, Slot slot) {
    int kind = grant->terms.kind;
    if (kind == GRANT_CLAIM ? !sensor->may_claim : grant->address != sensor->own->address) return;
    Answer answer = choose_answer(get_admission(sensor), grant);
    if (answer == ANSWER_NONE) return;
    if (answer == ANSWER_HALF && draw_index(sensor, sensor->beacon.second, 2)) return;
    if (is_first_packet(&grant->terms) && kind != GRANT_INTRODUCTION) {
        if (answer == ANSWER_PRESENCE) {
            send_restart(sensor, grant->second, slot);
            return;
        }
        if (substitute_alert(sensor, grant->second, slot)) return;
    }
    BitWriter packet = start_packet(sensor, slot);
    int32_t size = answer == ANSWER_PRESENCE ? 0 : encode_answer(sensor, grant, packet);
    if (size) {
        record_answer(&sensor->admission, kind);
        send_packet(sensor, slot, size);
    } else if (kind != GRANT_INCREMENT && kind != GRANT_FRAGMENT) {
        send_presence(sensor, slot);
    }
}

void transmit_answers(Sensor *sensor, int64_t second) {
    if (!sensor->clock.is_set || second >= sensor->beacon.second + GRANT_SECONDS) return;
    GrantReader reader;
    const Grant *grant = &reader.grant;
    Cursors cursors = {{0}};
    for (start_grants(&reader, sensor->own, &sensor->beacon); read_grant(&reader);) {
        if (grant->second != second) continue;
        Slot slot = allocate_slot(sensor->own, &sensor->beacon, &cursors, grant);
        if (is_usable(slot)) answer_grant(sensor, grant, slot);
    }
}

static void send_standing_packet(Sensor *sensor, int64_t second) {
    const Provisioning *own = sensor->own;
    const Rate *rate = &sensor->settings.rate;
    Slot slot = find_standing_slot(own, &rate->standing, second);
    if (!is_usable(slot) || slot.size < get_min_size(rate->coding.tag_bits)) return;
    Block block = {&sensor->flash, second + 1 - own->block_length, own->block_length, true};
    if (block.start >= get_next_second(&sensor->flash)) return;
    if (sensor->admission.state == STATE_UNREPORTED) {
        send_restart(sensor, second, slot);
        return;
    }
    if (substitute_alert(sensor, second, slot)) return;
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
    if (get_admission(sensor)->state == STATE_DISPLACED) return;
    if (sensor->lease_start <= second && second < sensor->lease_end) {
        send_standing_packet(sensor, second);
    }
    send_contended_alert(sensor, second);
}
