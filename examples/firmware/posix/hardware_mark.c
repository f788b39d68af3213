#include "hardware_mark.h"

#include <glob.h>
#include <stdio.h>
#include <string.h>

#include "flash.h"
#include "nor_file.h"

#ifndef SYSFS_DIRECTORY
#define SYSFS_DIRECTORY "/sys"
#endif

/* The address of the mark in sector 0. */
#define HARDWARE_MARK_ADDRESS 3800
/* The mark holds this many ids, each the CRC-32 of a file. Unused ones are zero. */
#define MAX_ID_COUNT 8
/* The limit of such a file. */
#define MAX_VALUE_BYTES 256
/* The second digits of a manufacturer's MAC address. Any other address can change at each boot. */
#define UNIVERSAL_DIGITS "048c"

/* In the machine's byte order. */
typedef struct {
    uint32_t ids[MAX_ID_COUNT], checksum;
} HardwareMark;

static uint32_t compute_mark_checksum(const HardwareMark *mark) {
    return update_crc(0, (const uint8_t *)mark->ids, sizeof mark->ids) & CHECKSUM_MASK;
}

/* Reads the file `name` beside `path`, or `path` itself without `name`. Returns its size, or 0. */
static size_t read_value(const char *path, const char *name, uint8_t *value) {
    char sibling[FILENAME_MAX];
    int directory_length = (int)(strrchr(path, '/') - path);
    snprintf(sibling, sizeof sibling, "%.*s/%s", directory_length, path, name ? name : "");
    FILE *file = fopen(name ? sibling : path, "rb");
    if (!file) return 0;
    size_t size = fread(value, 1, MAX_VALUE_BYTES, file);
    fclose(file);
    return size;
}

/* The ids of this machine's serial numbers and permanent network addresses, on Linux. */
static HardwareMark create_mark(void) {
    static const char *const serial_paths[] = {
        SYSFS_DIRECTORY "/class/dmi/id/product_uuid",
        SYSFS_DIRECTORY "/firmware/devicetree/base/serial-number"};
    HardwareMark mark = {{0}, 0};
    uint8_t value[MAX_VALUE_BYTES];
    int count = 0;
    for (int index = 0; index < 2; index++) {
        size_t size = read_value(serial_paths[index], NULL, value);
        if (size) mark.ids[count++] = update_crc(0, value, size);
    }
    glob_t devices = {0};
    glob(SYSFS_DIRECTORY "/class/net/*/device", 0, NULL, &devices);
    for (size_t index = 0; index < devices.gl_pathc && count < MAX_ID_COUNT; index++) {
        const char *path = devices.gl_pathv[index];
        if (!read_value(path, "addr_assign_type", value) || value[0] != '0') continue;
        size_t size = read_value(path, "address", value);
        if (size > 1 && strchr(UNIVERSAL_DIGITS, value[1])) {
            mark.ids[count++] = update_crc(0, value, size);
        }
    }
    globfree(&devices);
    mark.checksum = compute_mark_checksum(&mark);
    return mark;
}

bool is_other_machine(void) {
    HardwareMark own = create_mark(), stored;
    read_nor(HARDWARE_MARK_ADDRESS, (uint8_t *)&stored, sizeof stored);
    for (int index = 0; index < MAX_ID_COUNT * MAX_ID_COUNT; index++) {
        uint32_t id = own.ids[index / MAX_ID_COUNT];
        if (id && id == stored.ids[index % MAX_ID_COUNT]) return false;
    }
    return own.ids[0] && stored.checksum == compute_mark_checksum(&stored);
}

void write_hardware_mark(void) {
    HardwareMark own = create_mark();
    if (own.ids[0]) overwrite_nor(HARDWARE_MARK_ADDRESS, (const uint8_t *)&own, sizeof own);
}
