/* The timestamps of the samples that no round trip has followed yet, as in docs/time.md.
 * Seconds are those of the monotonic clock. */
#ifndef ROKSTAD_UNVERIFIED_SAMPLES_H
#define ROKSTAD_UNVERIFIED_SAMPLES_H

#include "udp_radio.h"

/* An oscillator that is 200 ppm fast gains less than this in a 72-hour outage. */
#define MAX_REPEATED_SECONDS 60

/* `offset_us`, rounded to whole seconds. */
int64_t compute_shift(int64_t offset_us);

/* Continues an earlier process's clock mark at `second`. Returns the offset that its samples
 * have used, or 0. */
int64_t resume_clock_mark(Flash *flash, uint64_t clock_id, int64_t second);
/* Notes an unverified sample, before it is stored. The arguments are those of a new mark. */
void add_unverified_sample(uint64_t clock_id, int64_t start, int64_t offset_us,
                           const uint8_t *references, int64_t confirmed_count);
/* Notes the samples `[start, end)` without link time, and continues any saved offset. */
void record_restart(int64_t start, int64_t end);
/* Notes that system time minus local time was `offset_us` just before `second`. */
void record_system_offset(int64_t second, int64_t offset_us);
/* Notes that the samples of `[start, end)` were late, as after a jump of the clock. */
void record_stall(int64_t start, int64_t end);
/* Notes a measurement before the second `end` that the nodes have not verified yet. */
void record_contradiction(int64_t end, const RadioClock *clock);
/* Moves the samples to the local clock, under which the next ones are stored. */
void unstamp_unverified_samples(Flash *flash);
/* Stamps or gives up the samples to which `clock` does not apply. It is verified from `end`.
 * With `has_early_line`, the line of the sample at `end` arrived before `clock` was measured. */
void resolve_samples(Flash *flash, int64_t end, const RadioClock *clock, bool has_early_line);
/* Declares the samples up to `second` verified, and keeps their offset for a restart. */
void save_offset(uint64_t clock_id, int64_t second, const RadioClock *clock);

#endif
