/* The machine's clocks. Monotonic time excludes the slews of a time daemon, as in docs/time.md. */
#ifndef ROKSTAD_LOCAL_CLOCK_H
#define ROKSTAD_LOCAL_CLOCK_H

#include <stdint.h>

/* Thread-safe. */
int64_t read_monotonic_us(void);
int64_t read_system_us(void);
/* Continues the clock of an earlier process. Call it before the first `read_monotonic_us`. */
void resume_slew_mark(uint64_t clock_id);
/* Writes the sum of the slews to the flash file if it has changed, or once a minute. */
void save_slew_mark(void);

#endif
