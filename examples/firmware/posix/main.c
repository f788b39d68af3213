/* The sensor as a POSIX process. It samples standard input each second, and exits once the
 * input has ended and every reading is acknowledged. */
#include <err.h>
#include <math.h>

#include "nor_file.h"
#include "provisioning_file.h"
#include "sample_input.h"
#include "udp_radio.h"

/* The period of the main loop. */
#define POLL_INTERVAL_MS 20

typedef struct {
    uint64_t clock_id;
    /* The monotonic time of the next sample, and its second on the clock `clock_id`. */
    int64_t sample_us, local_second;
    /* The second of link time before which packets have been transmitted. */
    int64_t transmitted_until;
    bool has_input;
} Timer;

static void take_sample(Sensor *sensor, Timer *timer, uint64_t clock_id, int64_t second) {
    double value;
    bool is_overdue = read_monotonic_us() - timer->sample_us > MAX_INPUT_DELAY_US;
    timer->has_input = timer->has_input && read_sample(is_overdue, &value);
    /* The flash reads skipped seconds as MISSING, so a long suspend overwrites nothing. */
    if (timer->has_input && !(is_overdue && isnan(value))) {
        record_sample(sensor, clock_id, second, value);
    }
    timer->sample_us += MICROSECONDS;
    timer->local_second++;
}

static void advance_link_time(Sensor *sensor, Timer *timer, int64_t now_us, int64_t offset_us) {
    int64_t link_us = now_us + offset_us;
    int64_t second = divide_floor(timer->sample_us + offset_us + MICROSECONDS / 2, MICROSECONDS);
    stamp_samples(&sensor->flash, timer->clock_id, timer->local_second, second);
    timer->sample_us = second * MICROSECONDS - offset_us;
    for (; timer->sample_us <= now_us; second++) take_sample(sensor, timer, LINK_CLOCK_ID, second);
    /* A second's packets leave at its start or after its beacon, with their times on air. */
    int64_t beacon_second = sensor->beacon.second;
    bool is_new_second = timer->transmitted_until != second;
    timer->transmitted_until = second;
    if (is_new_second) {
        deliver_beacons(sensor, (second - 1) * MICROSECONDS);
        transmit_ungranted_packets(sensor, second - 1);
    }
    deliver_beacons(sensor, link_us);
    if (is_new_second || sensor->beacon.second != beacon_second) {
        transmit_answers(sensor, second - 1);
    }
}

static bool is_acknowledged(const Sensor *sensor) {
    return sensor->flash.clock_id == LINK_CLOCK_ID &&
           sensor->settings.acknowledged_until == get_next_second(&sensor->flash);
}

/* Gives up the series id and the admission of the original, which may still be running. */
static void fork_copy(Flash *flash, Settings *settings) {
    if (settings->admission != ADMISSION_DISPLACED) {
        /* The samples of a displaced or never admitted copy may differ from the stored ones. */
        if (settings->rate.admission_id || !flash->inherited_count) {
            flash->inherited_count = flash->next_index;
        }
        settings->rate = INITIAL_RATE;
        settings->admission = ADMISSION_UNKNOWN;
    }
    write_inherited_count(flash->inherited_count);
    uint32_t original_id = flash->series_id;
    while (!flash->series_id || flash->series_id == original_id) {
        flash->series_id = original_id ^ (uint16_t)draw_random_bits();
    }
    uint8_t bytes[SETTINGS_BYTES];
    pack_settings(settings, bytes);
    write_settings(flash, bytes, sizeof bytes);
}

int main(int argument_count, char **arguments) {
    static Provisioning own;
    static Sensor sensor;
    if (argument_count != 5) errx(2, "arguments: SENSOR_FILE FLASH_FILE GATEWAY_HOST GATEWAY_PORT");
    read_provisioning(arguments[1], &own);
    bool was_replaced = open_nor_file(arguments[2]);
    open_radio(&own, arguments[3], arguments[4]);
    uint32_t new_series_id = (uint32_t)(draw_random_bits() % UINT32_MAX + 1);
    boot_sensor(&sensor, &own, new_series_id, (uint16_t)draw_random_bits());
    /* A sample of a clock that never gets link time makes the surrounding gap OVERWRITTEN. */
    if (was_replaced && sensor.flash.next_index) {
        append_symbol(&sensor.flash, draw_random_bits() | 1, 0, MISSING);
    }
    sensor.flash.inherited_count = read_inherited_count();
    if (was_replaced) fork_copy(&sensor.flash, &sensor.settings);
    start_write_marks();
    Timer timer = {draw_random_bits() | 1, read_monotonic_us(), 0, 0, true};
    while (timer.has_input || !is_acknowledged(&sensor)) {
        poll_input();
        int64_t offset_us, now_us = read_monotonic_us();
        if (get_link_offset(&offset_us)) {
            advance_link_time(&sensor, &timer, now_us, offset_us);
        }
        while (timer.sample_us <= now_us) {
            take_sample(&sensor, &timer, timer.clock_id, timer.local_second);
        }
        poll_radio(POLL_INTERVAL_MS);
    }
    return 0;
}
