/* The sensor as a POSIX process. It samples standard input each second, and exits once the
 * input has ended and every reading is acknowledged. */
#include <err.h>
#include <math.h>
#include <string.h>

#include "hardware_mark.h"
#include "nor_file.h"
#include "provisioning_file.h"
#include "sample_input.h"
#include "udp_radio.h"
#include "unverified_samples.h"

/* The period of the main loop. */
#define POLL_INTERVAL_MS 20
/* A sample's input ends this long after it, so a slightly fast clock stamps no line 1 s late. */
#define INPUT_MARGIN_US 100000
/* After this long without a datagram, an oscillator may have drifted by that margin. */
#define MAX_SILENCE_US (500 * MICROSECONDS)
/* A subscription that is later than this shows a stall. */
#define MIN_STALL_US 300000

typedef struct {
    uint64_t clock_id;
    /* The next sample's second on the monotonic clock, and the end of the last stall. */
    int64_t local_second, stall_end;
    /* The end of the samples whose lines arrived before a reply contradicted the clock. */
    int64_t early_line_end;
    /* The link time minus monotonic time that puts the samples on whole seconds of link time. */
    int64_t offset_us;
    /* The second of link time before which packets have been transmitted. */
    int64_t transmitted_until;
    bool has_input, is_synchronized;
} Timer;

static int64_t get_link_second(const Timer *timer) {
    return timer->local_second + compute_shift(timer->offset_us);
}

static int64_t get_sample_time(const Timer *timer) {
    return get_link_second(timer) * MICROSECONDS - timer->offset_us;
}

/* Stamping a sample later rounds its time, so its input is then centred on that time. */
static int64_t get_input_end(const Timer *timer, const RadioClock *clock) {
    int64_t sample_us = get_sample_time(timer);
    bool is_exact = timer->is_synchronized && sample_us - clock->contact_us < MAX_SILENCE_US;
    return sample_us + (is_exact ? INPUT_MARGIN_US : MICROSECONDS / 2);
}

/* The local second of the first sample after the monotonic time `now_us`. */
static int64_t find_next_second(const Timer *timer, int64_t now_us) {
    return timer->local_second + divide_floor(now_us - get_sample_time(timer), MICROSECONDS) + 1;
}

static void record_system_time(const Timer *timer) {
    int64_t system_us = read_system_us(), now_us = read_monotonic_us();
    /* The input of the next sample may have begun before a step. */
    record_system_offset(find_next_second(timer, now_us) + 1, system_us - now_us);
}

static void take_sample(Sensor *sensor, Timer *timer, const RadioClock *clock) {
    double value;
    int64_t second = timer->local_second, until_us = get_input_end(timer, clock);
    timer->has_input = timer->has_input && read_sample(get_sample_time(timer), until_us, &value);
    if (!timer->has_input) return;
    if (!(clock->is_confirmed && clock->has_reply)) {
        if (timer->is_synchronized) {
            int64_t start = select_min(second, find_next_second(timer, clock->voted_us));
            add_unverified_sample(timer->clock_id, start, timer->offset_us,
                                  clock->confirmed_references, second - start);
        } else {
            record_restart(second, find_next_second(timer, clock->sent_us));
        }
        if (second >= timer->stall_end && clock->sent_us - until_us > MIN_STALL_US) {
            timer->stall_end = find_next_second(timer, clock->sent_us);
            record_stall(second, timer->stall_end);
        }
    }
    /* The flash reads skipped seconds as MISSING, so a long suspend overwrites nothing. */
    if (isnan(value) && read_monotonic_us() - until_us >= MICROSECONDS) return;
    if (!isnan(value) && get_arrival_us() <= clock->contradicted_us) {
        timer->early_line_end = second + 1;
    }
    if (timer->is_synchronized) {
        record_sample(sensor, LINK_CLOCK_ID, get_link_second(timer), value);
    } else {
        record_sample(sensor, timer->clock_id, second, value);
    }
}

static void follow_clock(Flash *flash, Timer *timer, const RadioClock *clock) {
    bool was_synchronized = timer->is_synchronized;
    int64_t contradicted_second = find_next_second(timer, clock->contradicted_us);
    timer->is_synchronized = clock->is_confirmed;
    if (!clock->is_confirmed) {
        if (clock->is_contradicted) record_contradiction(contradicted_second, clock);
        unstamp_unverified_samples(flash);
        return;
    }
    /* The input of an unstamped sample is centred, so a lower bound would stamp it early. */
    int64_t midpoint_us = (clock->low_us + clock->high_us) / 2;
    int64_t estimate_us = was_synchronized ? clock->offset_us : midpoint_us;
    int64_t link_second = compute_shift(get_sample_time(timer) + estimate_us);
    if (!was_synchronized) {
        if (get_next_second(flash) > link_second + MAX_REPEATED_SECONDS) {
            errx(1, "the flash holds timestamps up to %lld s after link time; if the nodes' clocks "
                    "are right, replace the sensor, provision again and use a new flash file",
                 (long long)(get_next_second(flash) - link_second));
        }
        resolve_samples(flash, contradicted_second, clock,
                        timer->early_line_end > contradicted_second);
        stamp_samples(flash, timer->clock_id, timer->local_second, link_second);
    }
    if (clock->has_reply) save_offset(timer->clock_id, timer->local_second - 1, clock);
    timer->offset_us = clock->offset_us;
    timer->local_second = link_second - compute_shift(clock->offset_us);
}

static void transmit_due_packets(Sensor *sensor, Timer *timer) {
    int64_t second = get_link_second(timer);
    int64_t link_us = select_min(read_monotonic_us() + timer->offset_us, second * MICROSECONDS);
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
           sensor->settings.acknowledged_until >= get_next_second(&sensor->flash);
}

/* Inherits all cells, and takes a related series id with the `size` bytes of `settings`. */
static void fork_series(Flash *flash, const uint8_t *settings, size_t size, bool is_reassigned,
                        ForkPoint point) {
    uint32_t original_id = flash->series_id;
    uint32_t reassigned_bit = is_reassigned || (flash->inherited_count && original_id & 1);
    flash->inherited_count = flash->next_index;
    flash->fork_point = point;
    write_inherited_count(flash->inherited_count);
    write_fork_point(point);
    while (!flash->series_id || flash->series_id == original_id) {
        flash->series_id = ((original_id ^ (uint16_t)draw_random_bits()) & ~1u) | reassigned_bit;
    }
    write_settings(flash, settings, size);
}

/* Gives up the series id and the admission of the original, which may still be running. */
static void fork_copy(Flash *flash, Settings *settings, ForkPoint point) {
    /* The samples of a displaced or never admitted series are stored only if it has taken over
       since the copy was made. The collector can tell that only by the unchanged series id. */
    bool is_unadmitted_fork = flash->inherited_count && !settings->rate.admission_id;
    if (is_unadmitted_fork || settings->admission == ADMISSION_DISPLACED) return;
    settings->rate = INITIAL_RATE;
    settings->admission = ADMISSION_UNKNOWN;
    uint8_t bytes[SETTINGS_BYTES];
    pack_settings(settings, bytes);
    fork_series(flash, bytes, sizeof bytes, false, point);
}

static void mount_sensor(Sensor *sensor, const Provisioning *own) {
    uint32_t new_series_id = (uint32_t)(draw_random_bits() % UINT32_MAX + 1);
    boot_sensor(sensor, own, new_series_id, (uint16_t)draw_random_bits());
    sensor->flash.inherited_count = read_inherited_count();
    sensor->flash.fork_point = read_fork_point();
}

static void validate_label(const char *path, LabelMatch match, bool may_reassign) {
    if (match == LABEL_OTHER_SENSOR) {
        errx(2, "%s: the flash belongs to another sensor or error_bound; use a new file", path);
    }
    if (match == LABEL_OTHER_ADDRESS && !may_reassign) {
        errx(2, "%s: the flash belongs to another link or address; use a new file, or pass "
                "--reassign-flash if a restore changed the address", path);
    }
}

int main(int argument_count, char **arguments) {
    static Provisioning own;
    static Sensor sensor;
    bool may_reassign = argument_count == 6 && !strcmp(arguments[5], "--reassign-flash");
    if (argument_count != 5 && !may_reassign) {
        errx(2, "arguments: SENSOR_FILE FLASH_FILE GATEWAY_HOST GATEWAY_PORT [--reassign-flash]");
    }
    Label label;
    read_provisioning(arguments[1], &own, &label);
    open_nor_file(arguments[2]);
    LabelMatch match = compare_label(&label);
    validate_label(arguments[2], match, may_reassign);
    open_radio(&own, arguments[3], arguments[4]);
    mount_sensor(&sensor, &own);
    int64_t next_second = select_max(get_next_second(&sensor.flash), 0);
    bool was_replaced = was_file_replaced(next_second) || is_other_machine();
    Timer timer = {.clock_id = derive_clock_id(), .has_input = true};
    resume_slew_mark(timer.clock_id);
    timer.local_second = read_monotonic_us() / MICROSECONDS + 1;
    timer.offset_us = resume_clock_mark(&sensor.flash, timer.clock_id, timer.local_second);
    doubt_downtime(&sensor);
    ForkPoint point = {sensor.flash.series_id, sensor.flash.next_index};
    if (was_replaced && sensor.flash.clock_id == timer.clock_id) {
        record_rollback(&sensor.flash, timer.local_second);
    } else if (was_replaced && sensor.flash.next_index) {
        /* A sample of a clock that never gets link time makes the surrounding gap OVERWRITTEN. */
        abandon_samples(&sensor.flash, get_open_end(&sensor.flash));
        append_symbol(&sensor.flash, draw_random_bits() | 1, 0, MISSING);
    }
    if (was_replaced) fork_copy(&sensor.flash, &sensor.settings, point);
    bool has_unlabeled_samples = match == LABEL_ABSENT && sensor.flash.next_index;
    if (match == LABEL_OTHER_ADDRESS || (may_reassign && has_unlabeled_samples)) {
        fork_series(&sensor.flash, (const uint8_t *)"", 0, true, (ForkPoint){0, 0});
        /* No collector has readings of this address yet, so the downtime is not doubted. */
        mount_sensor(&sensor, &own);
    }
    if (match != LABEL_EQUAL && !write_label(&label)) {
        errx(2, "%s: the flash has no free slot for a label; use a new file", arguments[2]);
    }
    start_write_marks();
    update_hardware_mark();
    start_input();
    const RadioClock *clock = get_radio_clock();
    while (timer.has_input || !is_acknowledged(&sensor)) {
        save_slew_mark();
        record_system_time(&timer);
        /* A sample is stored once the next round trip has checked the clock, or timed out. */
        while (get_input_end(&timer, clock) <= clock->sent_us &&
               (clock->has_reply || read_monotonic_us() - clock->sent_us >= MAX_ROUND_TRIP_US)) {
            take_sample(&sensor, &timer, clock);
            timer.local_second++;
            follow_clock(&sensor.flash, &timer, clock);
        }
        if (timer.is_synchronized) transmit_due_packets(&sensor, &timer);
        int64_t due_us = get_input_end(&timer, clock);
        if (clock->sent_us < due_us && due_us <= read_monotonic_us()) {
            /* The reply verifies no line that arrives later, so those are for the next sample. */
            poll_input_now();
            send_subscription();
        }
        poll_radio(POLL_INTERVAL_MS);
    }
    return 0;
}
