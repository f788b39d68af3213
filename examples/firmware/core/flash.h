/* The flash layout of docs/reference/flash.md. */
#ifndef ROKSTAD_FLASH_H
#define ROKSTAD_FLASH_H

#include "journal.h"
#include "link.h"
#include "symbols.h"

/* The sectors that the layout occupies. */
#define FLASH_SECTOR_COUNT 725
/* The cells of a sector, and the longest gap that is stored as MISSING cells. */
#define SECTOR_CELLS 496
/* The limit of the link settings. */
#define MAX_SETTINGS_BYTES 96
/* The `clock_id` of link time. */
#define LINK_CLOCK_ID 0
/* The width of the random number of a boot. */
#define NONCE_BITS 24

typedef struct {
    int64_t gap_start, start;
    uint32_t first_index, cell_count;
} Run;

typedef struct {
    int64_t start;
    uint32_t parent_id, nonce;
    uint8_t time_error;
} Stream;

typedef struct {
    Journal settings_journal, run_journal, head_journal, stream_journal;
    /* `stream_id` is that of `stream`, the newest one, or 0 while no sample has link time. */
    uint32_t series_id, boot_nonce, stream_id;
    Stream stream;
    /* Whether this boot has opened `stream`. */
    bool is_stream_open;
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
size_t mount_flash(Flash *flash, uint32_t new_series_id, uint32_t boot_nonce, uint8_t *settings);
/* Stamps the next second in a new stream, whose nonce depends on `entropy`. */
void renew_stream(Flash *flash, uint32_t entropy);
void write_settings(Flash *flash, const uint8_t *settings, size_t size);

/* Stores `symbol` at `second` of the clock `clock_id`, unless that second is already written. */
void append_symbol(Flash *flash, uint64_t clock_id, int64_t second, int64_t symbol,
                   uint8_t time_error);
/* Gives link time to the newest samples. The seconds denote the time of the next sample. */
void stamp_samples(Flash *flash, uint64_t clock_id, int64_t local_second, int64_t link_second,
                   uint8_t time_error);
/* Gives the unstamped samples before `end` their local second plus `shift_seconds`. */
void stamp_samples_before(Flash *flash, int64_t end, int64_t shift_seconds, uint8_t time_error);
/* The end of the first unstamped samples before `end`, up to `gap_seconds` without one. Sets
 * `start` to their first second, and returns NO_SECOND if there is none. */
int64_t find_unstamped_burst(Flash *flash, int64_t end, int64_t gap_seconds, int64_t *start);
/* Moves the open run's samples from the second `start` of `clock_id` back to that clock. */
void unstamp_samples(Flash *flash, uint64_t clock_id, int64_t start, int64_t shift_seconds);

uint32_t compute_stream_id(const Stream *stream);
/* Reads the stream that precedes the newest by `depth`. Returns false if the journal lacks it. */
bool find_stream(const Flash *flash, int32_t depth, Stream *stream);

/* The second after the open run, on that run's clock. */
int64_t get_open_end(const Flash *flash);

/* The second after the newest sample that has link time, or NO_SECOND. */
int64_t get_next_second(const Flash *flash);
/* The second before which the ring has overwritten all. */
int64_t find_oldest_second(const Flash *flash);
int64_t read_symbol(const Block *block, int32_t index);

#endif
