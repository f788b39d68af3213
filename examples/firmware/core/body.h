/* The self-contained body of a block. */
#ifndef ROKSTAD_BODY_H
#define ROKSTAD_BODY_H

#include "flash.h"
#include "range_coder.h"

/* Writes the body's bytes within `window`, which holds zeros. Returns the whole size. */
int32_t encode_body(const Block *block, int32_t interval_seconds, Window window);

#endif
