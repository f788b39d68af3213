/* A NOR chip in a file. Any error ends the process. */
#include "nor_file.h"

#include <err.h>
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

#include "timeline.h"

/* The sectors of the layouts before version 4. */
#define PREVIOUS_SECTOR_COUNT 693
/* The address of the clock mark in sector 0. Its checksum follows it. */
#define MARK_ADDRESS 3400

static int descriptor;

static void write_bytes(uint32_t address, const uint8_t *bytes, size_t size) {
    if (pwrite(descriptor, bytes, size, address) != (ssize_t)size) err(1, "cannot write the flash");
}

static void write_erased_sector(uint32_t address) {
    uint8_t sector[SECTOR_BYTES];
    memset(sector, 0xFF, sizeof sector);
    write_bytes(address, sector, sizeof sector);
}

static void sync_file(void) {
    if (fsync(descriptor)) err(1, "cannot sync the flash");
}

void open_nor_file(const char *path) {
    descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0 || flock(descriptor, LOCK_EX | LOCK_NB)) err(2, "%s", path);
    off_t size = lseek(descriptor, 0, SEEK_END);
    /* A power loss may have interrupted the extension of an earlier layout. */
    if ((size && size < PREVIOUS_SECTOR_COUNT * SECTOR_BYTES) ||
        size > FLASH_SECTOR_COUNT * SECTOR_BYTES) {
        errx(2, "%s: not a flash image", path);
    }
    for (uint32_t sector = (uint32_t)size / SECTOR_BYTES; sector < FLASH_SECTOR_COUNT; sector++) {
        write_erased_sector(sector * SECTOR_BYTES);
    }
    sync_file();
}

void read_clock_mark(ClockMark *mark) {
    uint8_t bytes[sizeof *mark + 4];
    read_nor(MARK_ADDRESS, bytes, sizeof bytes);
    uint32_t checksum = update_crc(0, bytes, sizeof *mark) & CHECKSUM_MASK;
    if (checksum == load_little_endian(bytes + sizeof *mark, 4)) memcpy(mark, bytes, sizeof *mark);
}

void write_clock_mark(const ClockMark *mark) {
    uint8_t bytes[sizeof *mark + 4];
    memcpy(bytes, mark, sizeof *mark);
    uint32_t checksum = update_crc(0, bytes, sizeof *mark) & CHECKSUM_MASK;
    store_little_endian(bytes + sizeof *mark, checksum, 4);
    write_bytes(MARK_ADDRESS, bytes, sizeof bytes);
    sync_file();
}

void read_nor(uint32_t address, uint8_t *bytes, size_t size) {
    if (pread(descriptor, bytes, size, address) != (ssize_t)size) err(1, "cannot read the flash");
}

void program_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    uint8_t stored[SECTOR_BYTES];
    read_nor(address, stored, size);
    for (size_t index = 0; index < size; index++) stored[index] &= bytes[index];
    write_bytes(address, stored, size);
    sync_file();
}

void erase_nor(uint32_t address) {
    write_erased_sector(address);
    sync_file();
}
