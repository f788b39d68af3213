/* Standard input as the probe. A regular file is replayed, and any other input is sampled live. */
#ifndef ROKSTAD_SAMPLE_INPUT_H
#define ROKSTAD_SAMPLE_INPUT_H

#include <stdbool.h>

/* After a longer stall, the time of live input is too uncertain. */
#define MAX_INPUT_DELAY_US 400000

/* Reads the waiting lines of live input. Call it several times a second. */
void poll_input(void);
/* Gets a second's value, or NaN if it has none. Returns false after the last. */
bool read_sample(bool is_overdue, double *value);

#endif
