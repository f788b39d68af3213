/* Standard input as the probe. A regular file is replayed, and any other input is sampled live. */
#ifndef ROKSTAD_SAMPLE_INPUT_H
#define ROKSTAD_SAMPLE_INPUT_H

#include "anchor.h"

/* Starts to poll live input on a thread, so that no write to the flash delays it. */
void start_input(void);
/* Gets the value that arrived nearest to the local time `sample_us` and by `until_us`, or NaN if
 * there is none, and its time minus `sample_us`. Returns false after the last. */
bool read_sample(int64_t sample_us, int64_t until_us, double *value, Offset *offset);

#endif
