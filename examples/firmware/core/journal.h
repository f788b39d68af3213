/* The journals and checksums of docs/reference/flash.md. */
#ifndef ROKSTAD_JOURNAL_H
#define ROKSTAD_JOURNAL_H

#include "nor.h"

/* The size of the largest record. */
#define MAX_RECORD_BYTES 105
/* A checksum is these bits of a CRC-32. */
#define CHECKSUM_MASK UINT32_C(0x7FFFFFFF)

typedef struct {
    uint16_t first_sector;
    uint8_t sector_count, record_size;
    /* Of the next record. */
    uint32_t sequence, slot;
} Journal;

/* Continues zlib's CRC-32 from `crc`. */
uint32_t update_crc(uint32_t crc, const uint8_t *bytes, size_t size);
bool is_erased(uint32_t address, size_t size);

uint32_t count_slots(const Journal *journal);
/* Returns false if neither copy in `slot` is intact. */
bool read_record(const Journal *journal, uint32_t slot, uint8_t *record, uint32_t *sequence);
/* Finds the next free slot, and reads the newest record. Returns false if there is none. */
bool recover_record(Journal *journal, uint8_t *record);
/* Reads the record that precedes the newest by `depth`. Returns false unless it is intact. */
bool find_record(const Journal *journal, int32_t depth, uint8_t *record);
void append_record(Journal *journal, const uint8_t *record);

#endif
