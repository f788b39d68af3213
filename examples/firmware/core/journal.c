#include "journal.h"

#include <string.h>

/* A copy adds a sequence number and a checksum to its record. */
#define COPY_OVERHEAD_BYTES 8u

uint32_t update_crc(uint32_t crc, const uint8_t *bytes, size_t size) {
    crc = ~crc;
    for (size_t index = 0; index < size; index++) {
        crc ^= bytes[index];
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1 ? UINT32_C(0xEDB88320) : 0);
    }
    return ~crc;
}

bool is_erased(uint32_t address, size_t size) {
    uint8_t byte = 0xFF;
    while (byte == 0xFF && size--) read_nor(address++, &byte, 1);
    return byte == 0xFF;
}

static uint32_t get_copy_size(const Journal *journal) {
    return journal->record_size + COPY_OVERHEAD_BYTES;
}

uint32_t count_slots(const Journal *journal) {
    return SECTOR_BYTES / (2 * get_copy_size(journal)) * journal->sector_count;
}

static uint32_t locate_slot(const Journal *journal, uint32_t slot) {
    uint32_t slot_size = 2 * get_copy_size(journal), slots_per_sector = SECTOR_BYTES / slot_size;
    uint32_t sector = journal->first_sector + slot / slots_per_sector % journal->sector_count;
    return sector * SECTOR_BYTES + slot % slots_per_sector * slot_size;
}

bool read_record(const Journal *journal, uint32_t slot, uint8_t *record, uint32_t *sequence) {
    uint8_t copy[MAX_RECORD_BYTES + COPY_OVERHEAD_BYTES];
    uint32_t size = get_copy_size(journal);
    for (uint32_t offset = 0; offset <= size; offset += size) {
        read_nor(locate_slot(journal, slot) + offset, copy, size);
        uint64_t checksum = load_little_endian(copy + size - 4, 4);
        if (checksum > CHECKSUM_MASK) continue;
        if (checksum == (update_crc(0, copy, size - 4) & CHECKSUM_MASK)) {
            *sequence = (uint32_t)load_little_endian(copy, 4);
            memcpy(record, copy + 4, journal->record_size);
            return true;
        }
    }
    return false;
}

bool recover_record(Journal *journal, uint8_t *record) {
    uint32_t sequence;
    for (uint32_t slot = 0; slot < count_slots(journal); slot++) {
        if (read_record(journal, slot, record, &sequence) && sequence >= journal->sequence) {
            journal->sequence = sequence + 1;
            journal->slot = slot + 1;
        }
    }
    if (!journal->slot || !read_record(journal, journal->slot - 1, record, &sequence)) return false;
    for (;; journal->slot++) {
        uint32_t address = locate_slot(journal, journal->slot);
        if (address % SECTOR_BYTES == 0) return true;
        if (is_erased(address, 2 * get_copy_size(journal))) return true;
    }
}

bool find_record(const Journal *journal, int32_t depth, uint8_t *record) {
    uint32_t sequence;
    for (uint32_t slot = 0; slot < count_slots(journal); slot++) {
        if (!read_record(journal, slot, record, &sequence)) continue;
        if ((int64_t)sequence + 1 + depth == journal->sequence) return true;
    }
    return false;
}

void append_record(Journal *journal, const uint8_t *record) {
    uint8_t copy[MAX_RECORD_BYTES + COPY_OVERHEAD_BYTES];
    uint32_t size = get_copy_size(journal), address = locate_slot(journal, journal->slot++);
    memcpy(store_little_endian(copy, journal->sequence++, 4), record, journal->record_size);
    store_little_endian(copy + size - 4, update_crc(0, copy, size - 4) & CHECKSUM_MASK, 4);
    if (address % SECTOR_BYTES == 0) erase_nor(address);
    program_nor(address, copy, size);
    program_nor(address + size, copy, size);
}
