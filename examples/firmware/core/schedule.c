#include "schedule.h"

/* The size of the alert slot. */
#define ALERT_BYTES 16

static int64_t divide_ceiling(int64_t value, int64_t divisor) {
    return (value + divisor - 1) / divisor;
}

static int64_t compute_margin(const Provisioning *own) {
    return (own->guard_us + 1) / 2 + own->jitter_us + 500;
}

int64_t compute_duration(const Provisioning *own, int32_t size) {
    return divide_ceiling((size + own->overhead) * MICROSECONDS, own->bytes_per_second);
}

static int64_t compute_cell(const Provisioning *own, int32_t size) {
    return compute_duration(own, size) + 2 * compute_margin(own);
}

/* The length of the alert cell of `second`, or 0 if it has none. */
static int64_t compute_alert_cell(const Provisioning *own, const Beacon *beacon, int64_t second) {
    int64_t cell_us = compute_cell(own, ALERT_BYTES), period = divide_ceiling(cell_us, 125000);
    if (period > 1) period += period % 2;
    return beacon->has_alerts && (second + 1) % period == 0 ? cell_us : 0;
}

static int64_t compute_pitch(const Provisioning *own, const Beacon *beacon) {
    int64_t length = own->block_length, count = select_max(beacon->session.address_count, length);
    return beacon->level ? (beacon->level + 2) * INT64_C(100000) * length / count : 0;
}

/* The start of the periodic cells of the first `rank_count` ranks in `second`. */
static int64_t compute_periodic_start(const Provisioning *own, const Beacon *beacon,
                                      int64_t second, int64_t rank_count) {
    int64_t end_us = (second + 1) * MICROSECONDS - compute_alert_cell(own, beacon, second);
    return end_us - rank_count * compute_pitch(own, beacon);
}

static bool is_in_force(const Provisioning *own, const Beacon *beacon, int64_t second) {
    int64_t timeout = 200 * own->block_length / beacon->session.address_count;
    return second - beacon->second <= select_min(select_max(timeout, 40), 120);
}

int64_t compute_beacon_end(const Provisioning *own, const Beacon *beacon) {
    int64_t cells_us = (beacon->copy_index + 1) * compute_cell(own, beacon->size);
    return beacon->second * MICROSECONDS + cells_us - compute_margin(own);
}

Slot find_periodic_slot(const Provisioning *own, const Beacon *beacon, int64_t second) {
    int32_t rank = own->address / own->block_length;
    if (!beacon->level || !is_in_force(own, beacon, second) ||
        compute_address(own, second + 1, rank) != own->address ||
        own->address >= beacon->session.address_count) {
        return (Slot){NO_SLOT, 0};
    }
    int64_t duration_us = compute_pitch(own, beacon) - 2 * compute_margin(own);
    int64_t size = duration_us * own->bytes_per_second / MICROSECONDS - own->overhead;
    int64_t start_us = compute_periodic_start(own, beacon, second, rank + 1) + compute_margin(own);
    return (Slot){start_us, (int32_t)select_min(size, own->max_packet_bytes)};
}

Slot find_alert_slot(const Provisioning *own, const Beacon *beacon, int64_t second) {
    if (!compute_alert_cell(own, beacon, second) || !is_in_force(own, beacon, second)) {
        return (Slot){NO_SLOT, 0};
    }
    int64_t start_us = compute_periodic_start(own, beacon, second, 0) + compute_margin(own);
    return (Slot){start_us, ALERT_BYTES};
}

Slot allocate_slot(const Provisioning *own, const Beacon *beacon, Cursors *cursors, int64_t end,
                   int32_t size) {
    int64_t origin_us = beacon->second * MICROSECONDS;
    int64_t copies_end_us = origin_us + beacon->copy_count * compute_cell(own, beacon->size);
    int64_t earliest_us = select_max(copies_end_us, (end - 1) * MICROSECONDS) + own->delay_us;
    for (int index = 0; index < GRANT_SECONDS; index++) {
        int64_t second = beacon->second + index;
        int64_t cursor_us = select_max(cursors->offsets_us[index], index * MICROSECONDS);
        int64_t start_us = select_max(origin_us + cursor_us, earliest_us);
        int64_t end_us = start_us + compute_cell(own, size);
        int64_t address_count = beacon->session.address_count - compute_address(own, second + 1, 0);
        int64_t rank_count = divide_ceiling(address_count, own->block_length);
        if (end_us <= compute_periodic_start(own, beacon, second, rank_count)) {
            cursors->offsets_us[index] = (int32_t)(end_us - origin_us);
            return (Slot){start_us + compute_margin(own), size};
        }
    }
    return (Slot){NO_SLOT, 0};
}

Slot allocate_roll_call(const Provisioning *own, const Beacon *beacon, Cursors *cursors) {
    Slot own_slot = {NO_SLOT, 0};
    for (RangeReader ranges = beacon->roll_call; read_range(&ranges);) {
        for (int64_t address = ranges.start; address < ranges.end; address++) {
            Slot slot = allocate_slot(own, beacon, cursors, beacon->second, 1);
            if (slot.start_us == NO_SLOT) return own_slot;
            if (address == own->address) own_slot = slot;
        }
    }
    return own_slot;
}
