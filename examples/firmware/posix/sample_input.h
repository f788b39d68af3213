/* Standard input as the probe. A regular file is replayed, and any other input is sampled live. */
#ifndef ROKSTAD_SAMPLE_INPUT_H
#define ROKSTAD_SAMPLE_INPUT_H

#include <stdbool.h>
#include <stdint.h>

/* Starts to poll live input on a thread, so that no write to the flash delays it. */
void start_input(void);
/* Polls live input once, so that no later line gets an arrival time before this call. */
void poll_input_now(void);
/* Gets the value that arrived nearest to the monotonic time `sample_us` and by `until_us`, or NaN
 * if there is none. Returns false after the last. */
bool read_sample(int64_t sample_us, int64_t until_us, double *value);
/* The earliest time at which the last sample's line may have arrived. INT64_MAX for a recording. */
int64_t get_arrival_us(void);

#endif
