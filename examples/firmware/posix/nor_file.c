/* A NOR chip in a file. Any error ends the process. */
#include "nor_file.h"

#include <err.h>
#include <fcntl.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

/* The inode number and the system time of the last write end sector 0. */
#define MARK_ADDRESS (SECTOR_BYTES - 16)
/* The number of inherited cells and its checksum precede them. */
#define FORK_MARK_ADDRESS (MARK_ADDRESS - 8)
/* The fields of `ForkPoint`, and their checksum. */
#define ORIGIN_MARK_ADDRESS 3868

static int descriptor;
static uint64_t inode;
/* The status change time of the file when it was opened. */
static int64_t changed_second;
static bool writes_marks;

static void write_bytes(uint32_t address, const uint8_t *bytes, size_t size) {
    if (pwrite(descriptor, bytes, size, address) != (ssize_t)size) err(1, "cannot write the flash");
}

static void write_erased_sector(uint32_t address) {
    uint8_t sector[SECTOR_BYTES];
    memset(sector, 0xFF, sizeof sector);
    write_bytes(address, sector, sizeof sector);
}

static void sync_file(void) {
    if (writes_marks) {
        uint8_t mark[16];
        store_little_endian(store_little_endian(mark, inode, 8), (uint64_t)time(NULL) * 1000000, 8);
        write_bytes(MARK_ADDRESS, mark, sizeof mark);
    }
    if (fsync(descriptor)) err(1, "cannot sync the flash");
}

bool was_file_replaced(int64_t next_second) {
    uint8_t mark[16];
    read_nor(MARK_ADDRESS, mark, sizeof mark);
    uint64_t marked_inode = load_little_endian(mark, 8);
    uint64_t marked_us = load_little_endian(mark + 8, 8);
    bool has_mark = marked_inode != UINT64_MAX || marked_us != UINT64_MAX;
    int64_t delay = changed_second - (has_mark ? (int64_t)marked_us / 1000000 : next_second);
    return (has_mark && marked_inode != inode) || delay > 1 || delay < -60;
}

void open_nor_file(const char *path) {
    descriptor = open(path, O_RDWR | O_CREAT, 0600);
    if (descriptor < 0 || flock(descriptor, LOCK_EX | LOCK_NB)) err(2, "%s", path);
    off_t size = lseek(descriptor, 0, SEEK_END);
    if (size && size != FLASH_SECTOR_COUNT * SECTOR_BYTES) errx(2, "%s: not a flash image", path);
    for (uint32_t sector = 0; !size && sector < FLASH_SECTOR_COUNT; sector++) {
        write_erased_sector(sector * SECTOR_BYTES);
    }
    sync_file();
    struct stat status;
    if (fstat(descriptor, &status)) err(1, "cannot read the flash");
    inode = status.st_ino;
    changed_second = status.st_ctime;
}

void start_write_marks(void) {
    writes_marks = true;
    sync_file();
}

uint32_t read_inherited_count(void) {
    uint8_t mark[8];
    read_nor(FORK_MARK_ADDRESS, mark, sizeof mark);
    bool is_valid = (update_crc(0, mark, 4) & CHECKSUM_MASK) == load_little_endian(mark + 4, 4);
    return is_valid ? (uint32_t)load_little_endian(mark, 4) : 0;
}

void write_inherited_count(uint32_t inherited_count) {
    uint8_t mark[8];
    store_little_endian(mark, inherited_count, 4);
    store_little_endian(mark + 4, update_crc(0, mark, 4) & CHECKSUM_MASK, 4);
    overwrite_nor(FORK_MARK_ADDRESS, mark, sizeof mark);
}

ForkPoint read_fork_point(void) {
    uint8_t mark[12];
    read_nor(ORIGIN_MARK_ADDRESS, mark, sizeof mark);
    ForkPoint point = {(uint32_t)load_little_endian(mark, 4),
                       (uint32_t)load_little_endian(mark + 4, 4)};
    bool is_valid = (update_crc(0, mark, 8) & CHECKSUM_MASK) == load_little_endian(mark + 8, 4);
    return is_valid ? point : (ForkPoint){0, 0};
}

void write_fork_point(ForkPoint point) {
    uint8_t mark[12];
    store_little_endian(store_little_endian(mark, point.series_id, 4), point.cell_count, 4);
    store_little_endian(mark + 8, update_crc(0, mark, 8) & CHECKSUM_MASK, 4);
    overwrite_nor(ORIGIN_MARK_ADDRESS, mark, sizeof mark);
}

void overwrite_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    write_bytes(address, bytes, size);
    sync_file();
}

void read_nor(uint32_t address, uint8_t *bytes, size_t size) {
    if (pread(descriptor, bytes, size, address) != (ssize_t)size) err(1, "cannot read the flash");
}

void program_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    uint8_t stored[SECTOR_BYTES];
    read_nor(address, stored, size);
    for (size_t index = 0; index < size; index++) stored[index] &= bytes[index];
    overwrite_nor(address, stored, size);
}

void erase_nor(uint32_t address) {
    write_erased_sector(address);
    sync_file();
}
