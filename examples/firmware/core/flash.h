/* The flash layout of docs/flash.md. */
#ifndef ROKSTAD_FLASH_H
#define ROKSTAD_FLASH_H

#include "journal.h"
#include "symbols.h"

/* The sectors that the layout occupies. */
#define FLASH_SECTOR_COUNT 693
/* The limit of the link settings. */
#define MAX_SETTINGS_BYTES 96
/* The `clock_id` of link time. */
#define LINK_CLOCK_ID 0
/* Stands for a second that does not exist yet. */
#define NO_SECOND INT64_MIN

typedef struct {
    int64_t gap_start, start;
    uint32_t first_index, cell_count;
} Run;

/* The series id and the number of cells that a flash had when it was copied. */
typedef struct {
    uint32_t series_id, cell_count;
} ForkPoint;

typedef struct {
    Journal settings_journal, run_journal, head_journal;
    uint32_t series_id;
    /* The cells from before the flash was copied. A platform that detects copies sets these. */
    uint32_t inherited_count;
    ForkPoint fork_point;
    /* The fields of the head record. */
    uint32_t next_index, open_crc, first_index, abandoned_count;
    uint64_t clock_id;
    int64_t start, first_second, previous_end;
    /* The closed run and the verified cells that were read last. */
    Run cached_run;
    uint32_t cached_start, cached_end;
    uint8_t cached_cells[128];
} Flash;

/* The `count` seconds from `start`. */
typedef struct {
    Flash *flash;
    int64_t start;
    int32_t count;
    /* Whether its self-contained body starts from the symbol before `start`. */
    bool is_continuation;
} Block;

/* Reads the link settings and returns their size. An erased chip gets the `new_series_id`. */
size_t mount_flash(Flash *flash, uint32_t new_series_id, uint8_t *settings);
void write_settings(Flash *flash, const uint8_t *settings, size_t size);

/* Stores `symbol` at `second` of the clock `clock_id`, unless that second is already written. */
void append_symbol(Flash *flash, uint64_t clock_id, int64_t second, int64_t symbol);
/* Gives link time to the newest samples. The seconds denote the time of the next sample. */
void stamp_samples(Flash *flash, uint64_t clock_id, int64_t local_second, int64_t link_second);
/* Gives the unstamped samples before `end` their local second plus `shift_seconds`. */
void stamp_samples_before(Flash *flash, int64_t end, int64_t shift_seconds);
/* Makes all seconds OVERWRITTEN in which the unstamped samples before `end` may have been taken. */
void abandon_samples(Flash *flash, int64_t end);
/* Moves the open run's samples from the second `start` of `clock_id` back to that clock. */
void unstamp_samples(Flash *flash, uint64_t clock_id, int64_t start, int64_t shift_seconds);
/* Makes the seconds from the open run, of a local clock, to its `local_second` OVERWRITTEN. */
void record_rollback(Flash *flash, int64_t local_second);
/* Makes the gap before the open run OVERWRITTEN, not MISSING. */
void abandon_downtime(Flash *flash);
/* Finds the first run whose gap is MISSING and ends after `second`. Returns whether one exists. */
bool find_gap(const Flash *flash, int64_t second, Run *first);
/* Makes the gap of a result of `find_gap` OVERWRITTEN. */
void abandon_gap(Flash *flash, const Run *run);

Run get_open_run(const Flash *flash);
/* The second after the open run, on that run's clock. */
int64_t get_open_end(const Flash *flash);

/* The second after the newest sample that has link time, or NO_SECOND. */
int64_t get_next_second(const Flash *flash);
/* The second before which the ring has overwritten all. */
int64_t find_oldest_second(const Flash *flash);
/* The second of the first cell that is not inherited. */
int64_t find_own_start(const Flash *flash);
/* The second after the last sample that a copy holds of its former series, or NO_SECOND. */
int64_t find_origin_end(const Flash *flash);
int64_t read_symbol(const Block *block, int32_t index);

#endif
