/* The least, the greatest and the last sample of a range of seconds. */
#ifndef ROKSTAD_ENVELOPE_H
#define ROKSTAD_ENVELOPE_H

#include "flash.h"
#include "grants.h"

/* Writes the body of the answer to `grant`. It reads the whole range from the flash. */
void write_envelope(BitWriter *body, Flash *flash, const Grant *grant);

#endif
