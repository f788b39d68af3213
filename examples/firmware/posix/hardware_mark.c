#include "hardware_mark.h"

#include <stdio.h>
#include <string.h>

#include "flash.h"
#include "nor_file.h"
#include "udp_radio.h"

#ifndef SYSFS_DIRECTORY
#define SYSFS_DIRECTORY "/sys"
#endif

/* The address of the mark in sector 0. */
#define HARDWARE_MARK_ADDRESS 3800
/* The number of kinds of serial number. */
#define ID_COUNT 2
/* The limit of a file with a serial number. */
#define MAX_VALUE_BYTES 256

/* In the machine's byte order. The checksum follows it. */
typedef struct {
    uint64_t clock_id;
    uint32_t ids[ID_COUNT];
} HardwareMark;

static uint32_t compute_mark_checksum(const HardwareMark *mark) {
    return update_crc(0, (const uint8_t *)mark, sizeof *mark) & CHECKSUM_MASK;
}

/* The CRC-32 of the file `path`, or 0 if it is unreadable. */
static uint32_t read_hardware_id(const char *path) {
    uint8_t value[MAX_VALUE_BYTES];
    FILE *file = fopen(path, "rb");
    if (!file) return 0;
    size_t size = fread(value, 1, sizeof value, file);
    fclose(file);
    return update_crc(0, value, size);
}

static HardwareMark create_mark(void) {
    return (HardwareMark){
        derive_clock_id(),
        {read_hardware_id(SYSFS_DIRECTORY "/class/dmi/id/product_uuid"),
         read_hardware_id(SYSFS_DIRECTORY "/firmware/devicetree/base/serial-number")}};
}

/* Returns false if the stored mark's checksum is invalid. */
static bool read_mark(HardwareMark *stored) {
    uint8_t bytes[sizeof *stored + 4];
    read_nor(HARDWARE_MARK_ADDRESS, bytes, sizeof bytes);
    memcpy(stored, bytes, sizeof *stored);
    return compute_mark_checksum(stored) == load_little_endian(bytes + sizeof *stored, 4);
}

bool is_other_machine(void) {
    HardwareMark own = create_mark(), stored;
    if (!read_mark(&stored) || stored.clock_id == own.clock_id) return false;
    bool has_difference = false;
    /* Another user or container can read other ids, so only those of one kind are compared. */
    for (int index = 0; index < ID_COUNT; index++) {
        if (!own.ids[index] || !stored.ids[index]) continue;
        if (own.ids[index] == stored.ids[index]) return false;
        has_difference = true;
    }
    return has_difference;
}

void update_hardware_mark(void) {
    HardwareMark own = create_mark(), stored;
    if (read_mark(&stored) && !is_other_machine()) {
        if (!own.ids[0] && !own.ids[1]) return;
        for (int index = 0; index < ID_COUNT; index++) {
            if (!own.ids[index]) own.ids[index] = stored.ids[index];
        }
    }
    uint8_t bytes[sizeof own + 4];
    memcpy(bytes, &own, sizeof own);
    store_little_endian(bytes + sizeof own, compute_mark_checksum(&own), 4);
    overwrite_nor(HARDWARE_MARK_ADDRESS, bytes, sizeof bytes);
}
