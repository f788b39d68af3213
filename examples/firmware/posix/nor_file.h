#ifndef ROKSTAD_NOR_FILE_H
#define ROKSTAD_NOR_FILE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "flash.h"

/* Creates or opens the file behind the functions of nor.h, and locks it. */
void open_nor_file(const char *path);
/* Returns whether another program has copied or changed the file since the last write. A file
 * without a write mark was last written at about `next_second`, which must not be negative. */
bool was_file_replaced(int64_t next_second);
/* Declares the file's content current. Later writes renew that mark. */
void start_write_marks(void);
/* The count in the fork mark, or 0 if that has no valid checksum. */
uint32_t read_inherited_count(void);
void write_inherited_count(uint32_t inherited_count);
/* The content of the origin mark, or zeros if that has no valid checksum. */
ForkPoint read_fork_point(void);
void write_fork_point(ForkPoint point);
/* Replaces bytes durably, which no chip can. */
void overwrite_nor(uint32_t address, const uint8_t *bytes, size_t size);

#endif
