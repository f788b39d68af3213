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

int64_t compute_beacon_end(const Provisioning *own, const Beacon *beacon) {
    int64_t cells_us = (beacon->copy_index + 1) * compute_cell(own, beacon->size);
    return beacon->second * MICROSECONDS + cells_us - compute_margin(own);
}

Slot find_standing_slot(const Provisioning *own, const StandingGrant *standing, int64_t second) {
    int32_t rank = own->address / own->block_length;
    if (compute_address(own, second + 1, rank) != own->address) return (Slot){NO_SLOT, 0};
    int64_t start_us = second * MICROSECONDS + standing->start_ms * INT64_C(1000);
    return (Slot){start_us + compute_margin(own), standing->size};
}

int64_t compute_alert_period(const Provisioning *own) {
    int64_t period = divide_ceiling(compute_cell(own, ALERT_BYTES), 125000);
    return period > 1 ? period + period % 2 : 1;
}

int count_alert_cells(const Provisioning *own, int32_t address_count, int64_t second) {
    int64_t period = compute_alert_period(own);
    if (period > 1) return (second + 1 - get_beacon_phase(own)) % period == 0;
    int64_t standing_us = address_count * compute_cell(own, 32) / own->block_length;
    return standing_us + 2 * compute_cell(own, ALERT_BYTES) <= MICROSECONDS ? 2 : 1;
}

Slot locate_alert_slot(const Provisioning *own, int64_t second, int64_t cell_count) {
    int64_t start_us = (second + 1) * MICROSECONDS - cell_count * compute_cell(own, ALERT_BYTES);
    return (Slot){start_us + compute_margin(own), ALERT_BYTES};
}

Slot allocate_slot(const Provisioning *own, const Beacon *beacon, Cursors *cursors,
                   const Grant *grant) {
    int32_t *offset_us = &cursors->offsets_us[grant->second - beacon->second];
    int64_t origin_us = grant->second * MICROSECONDS;
    int64_t ready_us =
        beacon->second * MICROSECONDS + beacon->copy_count * compute_cell(own, beacon->size);
    if (has_block(&grant->terms)) ready_us = select_max(ready_us, (grant->end - 1) * MICROSECONDS);
    int64_t start_us = select_max(origin_us + *offset_us, ready_us + own->delay_us);
    int64_t end_us = start_us + compute_cell(own, grant->terms.size);
    if (end_us > origin_us + MICROSECONDS) return (Slot){NO_SLOT, 0};
    *offset_us = (int32_t)(end_us - origin_us);
    return (Slot){start_us + compute_margin(own), grant->terms.size};
}

bool consume_credit(const Provisioning *own, DutyCredit *credit, int64_t second, int32_t size) {
    int64_t duty_us = own->duty_us, refill_us = duty_us < MICROSECONDS ? duty_us * 9 / 10 : duty_us;
    int64_t gain_us = select_max(second + 1 - credit->since, 0) * refill_us;
    int64_t capacity_us = select_max(360 * duty_us - MICROSECONDS, 1);
    int64_t available_us = select_min(credit->airtime_us + gain_us, capacity_us);
    int64_t duration_us = compute_duration(own, size);
    if (available_us < select_min(duration_us, capacity_us)) return false;
    *credit = (DutyCredit){available_us - duration_us, second + 1};
    return true;
}
