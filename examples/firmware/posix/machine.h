/* The machine's clocks and its random numbers. */
#ifndef ROKSTAD_MACHINE_H
#define ROKSTAD_MACHINE_H

#include <stdint.h>

/* The oscillator plus the suspends. No time daemon steps or slews it. Thread-safe. */
int64_t read_local_us(void);
int64_t read_system_us(void);
/* A nonzero id of the local clock. It is random if the system has no boot id. */
uint64_t derive_clock_id(void);
uint64_t draw_random_bits(void);

#endif
