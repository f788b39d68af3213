/* The seconds under which a sensor stores its samples, and their later timestamps: docs/reference/time.md.
 * For each second, call `add_sample` if it has one, store that, and call `advance_second`. */
#ifndef ROKSTAD_TIMELINE_H
#define ROKSTAD_TIMELINE_H

#include "flash.h"
#include "stamps.h"

/* An oscillator that is 200 ppm fast gains less than this in a 72-hour outage. */
#define MAX_REPEATED_SECONDS 60

/* Link time minus local time, measured from the local time `sent_us` on. The other fields are
 * those of a time reply. */
typedef struct {
    int64_t sent_us;
    Offset offset;
    int64_t link_us, verified_us, error_us;
} Measurement;

/* The optional fields of a subscription. */
typedef struct {
    int64_t min_link_us, link_us, error_us;
} SensorTime;

typedef struct {
    Flash *flash;
    ClockMark mark;
    /* The first measurement that contradicted the timeline, if it `has_proposal`. */
    Measurement proposal;
    /* The second of the next sample, and the end of the last one. */
    int64_t second, sample_end, system_offset_us;
    /* The class of the samples that are stored as link time. */
    uint8_t time_error;
    bool is_synchronized, has_unverified_samples, has_proposal;
} Timeline;

/* The host must transmit nothing unless the last result was SAMPLES_VERIFIED. FLASH_IS_AHEAD means
 * that the flash has seconds over MAX_REPEATED_SECONDS after verified link time. */
typedef enum { SAMPLES_UNVERIFIED, SAMPLES_VERIFIED, FLASH_IS_AHEAD } Verification;

/* The platform supplies these. Without a stored mark, the first leaves `mark` unchanged. The second
 * is atomic and durable. */
void read_clock_mark(ClockMark *mark);
void write_clock_mark(const ClockMark *mark);

/* `clock_id` is not 0, and is new whenever the local clock has restarted. */
void start_timeline(Timeline *timeline, Flash *flash, uint64_t clock_id, int64_t now_us,
                    int64_t system_us);
/* The `clock_id` under which the flash stores the next sample. */
uint64_t get_flash_clock_id(const Timeline *timeline);
int64_t predict_link_time(const Timeline *timeline, int64_t local_us);
/* The local time of `second`. */
int64_t get_sample_time(const Timeline *timeline);
/* What a gateway that restarts can learn from this sensor. */
void estimate_time(const Timeline *timeline, int64_t now_us, SensorTime *time);
/* A platform that has a system clock reports it each second. */
void record_system_time(Timeline *timeline, int64_t system_us, int64_t now_us);
/* `input_offset` is the sample's time minus `second`, or NULL for "no reading". `measurement` began
 * after the sample, or is NULL. */
void add_sample(Timeline *timeline, const Offset *input_offset, const Measurement *measurement);
Verification advance_second(Timeline *timeline, const Measurement *measurement);

#endif
