/* The NOR flash driver, which the platform supplies. A call returns once its change is durable. */
#ifndef ROKSTAD_NOR_H
#define ROKSTAD_NOR_H

#include "integers.h"

/* The unit of an erase. */
#define SECTOR_BYTES UINT32_C(4096)

void read_nor(uint32_t address, uint8_t *bytes, size_t size);
/* Clears the bits that are zero in `bytes`. The range can cross a page, but not a sector. */
void program_nor(uint32_t address, const uint8_t *bytes, size_t size);
/* Sets every bit of the sector that starts at `address`. */
void erase_nor(uint32_t address);

#endif
