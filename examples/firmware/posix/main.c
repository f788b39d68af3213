/* The sensor as a POSIX process. It samples standard input each second, and exits once the
 * input has ended and every reading is acknowledged. */
#include <err.h>
#include <math.h>
#include <string.h>

#include "label.h"
#include "machine.h"
#include "nor_file.h"
#include "provisioning_file.h"
#include "sample_input.h"
#include "udp_radio.h"

/* The period of the main loop. */
#define POLL_INTERVAL_MS 20
/* A sample's input ends this long after its time, and so begins 0.6 s before it. */
#define INPUT_MARGIN_US 400000

typedef struct {
    Sensor sensor;
    Timeline timeline;
    /* The local times of the round trip's first and last subscription. */
    int64_t first_sent_us, last_sent_us;
    /* The second of link time before which packets have been transmitted. */
    int64_t transmitted_until;
    bool has_input, is_verified;
} Host;

static int64_t get_due_time(const Host *host) {
    return get_sample_time(&host->timeline) + INPUT_MARGIN_US;
}

static bool is_round_trip_over(const Host *host, int64_t now_us) {
    return get_measurement() || now_us >= host->first_sent_us + REPLY_TIMEOUT_US;
}

static void take_sample(Host *host) {
    Timeline *timeline = &host->timeline;
    int64_t time_us = get_sample_time(timeline);
    double value;
    Offset offset;
    host->has_input =
        host->has_input && read_sample(time_us, time_us + INPUT_MARGIN_US, &value, &offset);
    /* The flash reads skipped seconds as MISSING, so a long suspend overwrites nothing. */
    bool is_overdue = read_local_us() - get_due_time(host) >= MICROSECONDS;
    if (host->has_input && !(is_overdue && isnan(value))) {
        add_sample(timeline, isnan(value) ? NULL : &offset, get_measurement());
        record_sample(&host->sensor, get_flash_clock_id(timeline), timeline->second, value,
                      timeline->time_error);
    }
    Verification verification = advance_second(timeline, get_measurement());
    if (verification == FLASH_IS_AHEAD) {
        errx(1, "the flash holds timestamps over %d s after link time; if the nodes' clocks are "
                "right, replace the sensor, provision again and use a new flash file",
             MAX_REPEATED_SECONDS);
    }
    host->is_verified = verification == SAMPLES_VERIFIED;
}

static void transmit_due_packets(Host *host) {
    Sensor *sensor = &host->sensor;
    int64_t second = host->timeline.second;
    int64_t link_us = predict_link_time(&host->timeline, read_local_us());
    /* A second's packets leave after its sample or its beacon, with their times on air. */
    int64_t beacon_second = sensor->beacon.second;
    bool is_new_second = host->transmitted_until != second;
    host->transmitted_until = second;
    if (is_new_second) {
        deliver_beacons(sensor, (second - 1) * MICROSECONDS);
        transmit_ungranted_packets(sensor, second - 1);
    }
    deliver_beacons(sensor, select_min(link_us, second * MICROSECONDS));
    if (is_new_second || sensor->beacon.second != beacon_second) {
        transmit_answers(sensor, second - 1);
    }
}

static void poll_subscription(Host *host) {
    int64_t now_us = read_local_us(), due_us = get_due_time(host);
    if (host->first_sent_us < due_us) {
        if (now_us < due_us) return;
        start_round_trip();
        host->first_sent_us = now_us;
    } else if (is_round_trip_over(host, now_us) ||
               now_us < host->last_sent_us + RETRY_INTERVAL_US) {
        return;
    }
    host->last_sent_us = now_us;
    SensorTime time;
    estimate_time(&host->timeline, now_us, &time);
    send_subscription(now_us, &time);
}

static bool is_acknowledged(const Sensor *sensor) {
    return sensor->flash.clock_id == LINK_CLOCK_ID &&
           sensor->settings.acknowledged_until >= get_next_second(&sensor->flash);
}

static void mount_sensor(Sensor *sensor, const Provisioning *own) {
    uint32_t new_series_id = (uint32_t)(draw_random_bits() % UINT32_MAX + 1);
    boot_sensor(sensor, own, new_series_id, (uint32_t)draw_random_bits());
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
    static Host host = {.has_input = true};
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
    mount_sensor(&host.sensor, &own);
    if (match == LABEL_OTHER_ADDRESS || (may_reassign && match == LABEL_ABSENT)) {
        /* The rate and the acknowledged time were those of the former address. */
        write_settings(&host.sensor.flash, (const uint8_t *)"", 0);
        mount_sensor(&host.sensor, &own);
    }
    if (match != LABEL_EQUAL && !write_label(&label)) {
        errx(2, "%s: the flash has no free slot for a label; use a new file", arguments[2]);
    }
    start_input();
    host.first_sent_us = read_local_us();
    start_timeline(&host.timeline, &host.sensor.flash, derive_clock_id(), host.first_sent_us,
                   read_system_us());
    while (host.has_input || !is_acknowledged(&host.sensor)) {
        int64_t system_us = read_system_us();
        record_system_time(&host.timeline, system_us, read_local_us());
        /* A sample is stored once the next round trip has checked the clock, or timed out. */
        while (get_due_time(&host) <= host.first_sent_us &&
               is_round_trip_over(&host, read_local_us())) {
            take_sample(&host);
        }
        if (host.is_verified) transmit_due_packets(&host);
        poll_subscription(&host);
        poll_radio(POLL_INTERVAL_MS);
    }
    return 0;
}
