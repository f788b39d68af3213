#include "flash.h"

#include <string.h>

/* The number of samples that the ring holds. */
#define CAPACITY INT32_C(259200)
/* The first sector of the ring. */
#define RING_SECTOR 169
/* The first sector of the stream journal, which follows the ring. */
#define STREAM_SECTOR 693
/* The size of a stream record. */
#define STREAM_BYTES 17
/* The size of a cell. */
#define CELL_BYTES 8
/* The cells under one checksum. */
#define GROUP_CELLS 16
/* A run record whose `gap_start` is below this has no link time. */
#define MIN_SECOND (INT64_MIN / 2)
/* A run record of version 3 with this `gap_start` makes the gap before its `start` OVERWRITTEN. */
#define ABANDONED_GAP (MIN_SECOND - 1)

static uint32_t locate_sector(uint32_t index) {
    return (RING_SECTOR + index / SECTOR_CELLS % (STREAM_SECTOR - RING_SECTOR)) * SECTOR_BYTES;
}

static uint32_t locate_checksum(uint32_t index) {
    return locate_sector(index) + index % SECTOR_CELLS / GROUP_CELLS * 4;
}

static uint32_t locate_cell(uint32_t index) {
    uint32_t first_address = locate_sector(index) + SECTOR_CELLS / GROUP_CELLS * 4;
    return first_address + index % SECTOR_CELLS * CELL_BYTES;
}

static void write_cell(Flash *flash, int64_t symbol) {
    uint8_t bytes[CELL_BYTES];
    uint32_t index = flash->next_index++;
    if (index % SECTOR_CELLS == 0) erase_nor(locate_sector(index));
    store_little_endian(bytes, (uint64_t)(symbol ^ OVERWRITTEN), CELL_BYTES);
    program_nor(locate_cell(index), bytes, CELL_BYTES);
    flash->open_crc = update_crc(flash->open_crc, bytes, CELL_BYTES);
    if (flash->next_index % GROUP_CELLS == 0) {
        store_little_endian(bytes, flash->open_crc & CHECKSUM_MASK, 4);
        program_nor(locate_checksum(index), bytes, 4);
        flash->open_crc = flash->next_index / GROUP_CELLS;
    }
}

static int64_t decode_cell(const uint8_t *bytes) {
    return (int64_t)load_little_endian(bytes, CELL_BYTES) ^ OVERWRITTEN;
}

static int64_t read_cell(Flash *flash, uint32_t index) {
    if (index < flash->cached_start || index >= flash->cached_end) {
        uint32_t start = index - index % GROUP_CELLS;
        uint32_t count = (uint32_t)select_min(GROUP_CELLS, flash->next_index - start);
        uint8_t checksum[4];
        store_little_endian(checksum, flash->open_crc & CHECKSUM_MASK, 4);
        if (count == GROUP_CELLS) read_nor(locate_checksum(start), checksum, 4);
        read_nor(locate_cell(start), flash->cached_cells, count * CELL_BYTES);
        uint32_t crc = update_crc(start / GROUP_CELLS, flash->cached_cells, count * CELL_BYTES);
        if ((crc & CHECKSUM_MASK) != load_little_endian(checksum, 4)) {
            memset(flash->cached_cells, 0, sizeof flash->cached_cells);
        }
        flash->cached_start = start;
        flash->cached_end = start + count;
    }
    return decode_cell(flash->cached_cells + index % GROUP_CELLS * CELL_BYTES);
}

static void commit_head(Flash *flash) {
    uint8_t record[48], *field = record;
    field = store_little_endian(field, flash->next_index, 4);
    field = store_little_endian(field, flash->open_crc, 4);
    field = store_little_endian(field, flash->clock_id, 8);
    field = store_little_endian(field, (uint64_t)flash->start, 8);
    field = store_little_endian(field, flash->first_index, 4);
    field = store_little_endian(field, (uint64_t)flash->first_second, 8);
    field = store_little_endian(field, (uint64_t)flash->previous_end, 8);
    store_little_endian(field, flash->abandoned_count, 4);
    append_record(&flash->head_journal, record);
}

static void load_head(Flash *flash, const uint8_t *record) {
    flash->next_index = (uint32_t)load_little_endian(record, 4);
    flash->open_crc = (uint32_t)load_little_endian(record + 4, 4);
    flash->clock_id = load_little_endian(record + 8, 8);
    flash->start = (int64_t)load_little_endian(record + 16, 8);
    flash->first_index = (uint32_t)load_little_endian(record + 24, 4);
    flash->first_second = (int64_t)load_little_endian(record + 28, 8);
    flash->previous_end = (int64_t)load_little_endian(record + 36, 8);
    flash->abandoned_count = (uint32_t)load_little_endian(record + 44, 4);
}

/* Appends the cells of a write that a power loss interrupted. */
static void complete_write(Flash *flash) {
    for (uint32_t index = flash->next_index; index % SECTOR_CELLS; index++) {
        if (is_erased(locate_cell(index), CELL_BYTES)) return;
        uint8_t bytes[CELL_BYTES] = {0};
        bool is_complete = !is_erased(locate_checksum(index), 4) &&
                           !is_erased(locate_cell(index | (GROUP_CELLS - 1)), CELL_BYTES);
        if (is_complete) read_nor(locate_cell(index), bytes, CELL_BYTES);
        write_cell(flash, decode_cell(bytes));
        commit_head(flash);
    }
}

static Run decode_run(const uint8_t *record) {
    return (Run){(int64_t)load_little_endian(record, 8), (int64_t)load_little_endian(record + 8, 8),
                 (uint32_t)load_little_endian(record + 16, 4),
                 (uint32_t)load_little_endian(record + 20, 4)};
}

static bool read_run_record(const Flash *flash, uint32_t slot, Run *run) {
    uint8_t record[24];
    uint32_t sequence;
    if (!read_record(&flash->run_journal, slot, record, &sequence)) return false;
    *run = decode_run(record);
    return true;
}

static void append_run(Flash *flash, Run run) {
    uint8_t record[24], *field = record;
    field = store_little_endian(field, (uint64_t)run.gap_start, 8);
    field = store_little_endian(field, (uint64_t)run.start, 8);
    field = store_little_endian(field, run.first_index, 4);
    store_little_endian(field, run.cell_count, 4);
    append_record(&flash->run_journal, record);
}

/* Removes the cells before `end_index` from the open run. */
static void skip_cells(Flash *flash, uint32_t end_index) {
    if (end_index <= flash->first_index) return;
    flash->start += end_index - flash->first_index;
    flash->first_index = end_index;
}

static void commit_stamped_run(Flash *flash, Run run) {
    skip_cells(flash, run.first_index + run.cell_count);
    if (flash->first_second == NO_SECOND) flash->first_second = run.start - flash->abandoned_count;
    flash->previous_end = run.start + run.cell_count;
    flash->abandoned_count = 0;
    commit_head(flash);
}

uint32_t compute_stream_id(const Stream *stream) {
    Blake2s hash;
    uint8_t digest[4];
    start_hash(&hash, NULL, "", sizeof digest);
    hash_integer(&hash, stream->parent_id, 4);
    hash_integer(&hash, stream->nonce, 4);
    hash_integer(&hash, (uint64_t)stream->start, 8);
    hash_integer(&hash, stream->time_error, 1);
    finish_hash(&hash, digest);
    return (uint32_t)select_max((int64_t)load_big_endian(digest, sizeof digest), 1);
}

static Stream decode_stream(const uint8_t *record) {
    return (Stream){(int64_t)load_little_endian(record + 8, 8),
                    (uint32_t)load_little_endian(record, 4),
                    (uint32_t)load_little_endian(record + 4, 4), record[16]};
}

bool find_stream(const Flash *flash, int32_t depth, Stream *stream) {
    uint8_t record[STREAM_BYTES];
    if (!flash->stream_id) return false;
    if (depth && !find_record(&flash->stream_journal, depth, record)) return false;
    *stream = depth ? decode_stream(record) : flash->stream;
    return true;
}

/* Prepares to stamp seconds with `time_error`. An empty flash begins at `first_second`. */
static void open_stream(Flash *flash, int64_t next_second, int64_t first_second,
                        uint8_t time_error) {
    Stream *stream = &flash->stream;
    bool is_empty = flash->first_second == NO_SECOND;
    int64_t start = is_empty ? first_second : next_second;
    if (flash->is_stream_open && stream->time_error == time_error && stream->start <= start) return;
    *stream = (Stream){start, is_empty ? 0 : flash->stream_id, flash->boot_nonce, time_error};
    uint8_t record[STREAM_BYTES], *field = record;
    field = store_little_endian(field, stream->parent_id, 4);
    field = store_little_endian(field, stream->nonce, 4);
    *store_little_endian(field, (uint64_t)start, 8) = time_error;
    append_record(&flash->stream_journal, record);
    flash->stream_id = compute_stream_id(stream);
    flash->is_stream_open = true;
}

void renew_stream(Flash *flash, uint32_t entropy) {
    flash->boot_nonce = (flash->boot_nonce ^ entropy) % (UINT32_C(1) << NONCE_BITS);
    flash->is_stream_open = false;
}

size_t mount_flash(Flash *flash, uint32_t new_series_id, uint32_t boot_nonce, uint8_t *settings) {
    uint8_t record[MAX_RECORD_BYTES];
    *flash = (Flash){
        .settings_journal = {.first_sector = 1, .sector_count = 8, .record_size = 105},
        .run_journal = {.first_sector = 9, .sector_count = 32, .record_size = 24},
        .head_journal = {.first_sector = 41, .sector_count = 128, .record_size = 48},
        .stream_journal = {STREAM_SECTOR, FLASH_SECTOR_COUNT - STREAM_SECTOR, STREAM_BYTES, 0, 0},
        .series_id = new_series_id,
        .boot_nonce = boot_nonce,
        .start = NO_SECOND,
        .first_second = NO_SECOND,
        .previous_end = NO_SECOND,
    };
    if (recover_record(&flash->head_journal, record)) load_head(flash, record);
    complete_write(flash);
    if (recover_record(&flash->run_journal, record) && flash->clock_id != LINK_CLOCK_ID) {
        /* A power loss may have interrupted `stamp_samples_before`. */
        Run run = decode_run(record);
        if (run.gap_start >= MIN_SECOND && run.start + run.cell_count > flash->previous_end) {
            commit_stamped_run(flash, run);
        }
    }
    size_t size = 0;
    if (recover_record(&flash->settings_journal, record)) {
        flash->series_id = (uint32_t)load_little_endian(record, 4);
        size = record[8];
        memcpy(settings, record + 9, MAX_SETTINGS_BYTES);
    } else {
        write_settings(flash, settings, 0);
    }
    bool has_stream = recover_record(&flash->stream_journal, record);
    if (flash->first_second == NO_SECOND) return size;
    if (has_stream) {
        flash->stream = decode_stream(record);
        flash->stream_id = compute_stream_id(&flash->stream);
    } else {
        /* Earlier releases stored the samples under the series id. */
        flash->stream_id = flash->series_id;
        open_stream(flash, get_next_second(flash), 0, 0);
    }
    return size;
}

void write_settings(Flash *flash, const uint8_t *settings, size_t size) {
    uint8_t record[MAX_RECORD_BYTES] = {0}, *field = record;
    field = store_little_endian(field, flash->series_id, 4);
    field = store_little_endian(field, CAPACITY, 4);
    memcpy(store_little_endian(field, size, 1), settings, size);
    append_record(&flash->settings_journal, record);
}

/* The run that follows the newest closed one in link time. */
static Run create_run(const Flash *flash, int64_t start, uint32_t first_index, uint32_t count) {
    bool has_gap = flash->previous_end != NO_SECOND && !flash->abandoned_count;
    return (Run){has_gap ? flash->previous_end : start, start, first_index, count};
}

static Run get_open_run(const Flash *flash) {
    uint32_t count = flash->next_index - flash->first_index;
    return create_run(flash, flash->start, flash->first_index, count);
}

int64_t get_open_end(const Flash *flash) {
    return flash->start + (flash->next_index - flash->first_index);
}

/* The `gap_start` of a closed run of a local clock. */
static int64_t encode_clock(uint64_t clock_id) {
    return NO_SECOND + 1 + (int64_t)(clock_id % (UINT64_C(1) << 61));
}

/* The index after the cells that are stamped or given up. */
static uint32_t find_unstamped_index(const Flash *flash) {
    int64_t index = 0;
    for (uint32_t slot = 0; slot < count_slots(&flash->run_journal); slot++) {
        Run run;
        if (!read_run_record(flash, slot, &run)) continue;
        if (run.gap_start >= MIN_SECOND || run.gap_start == NO_SECOND) {
            index = select_max(index, run.first_index + run.cell_count);
        }
    }
    return (uint32_t)index;
}

/* The first unstamped run from the cell `index`, without its seconds from `end`. */
static Run find_unstamped_run(const Flash *flash, uint32_t index, int64_t end) {
    Run first = get_open_run(flash), run;
    for (uint32_t slot = 0; slot < count_slots(&flash->run_journal); slot++) {
        if (index < first.first_index && read_run_record(flash, slot, &run) &&
            run.gap_start == encode_clock(flash->clock_id) && run.cell_count &&
            index < run.first_index + run.cell_count && run.first_index < first.first_index) {
            first = run;
        }
    }
    int64_t skipped_count = select_max((int64_t)index - first.first_index, 0);
    int64_t count = select_min(first.cell_count, end - first.start) - skipped_count;
    return (Run){0, first.start + skipped_count, first.first_index + (uint32_t)skipped_count,
                 (uint32_t)select_max(count, 0)};
}

/* Gives up the unstamped cells, whose clock has stopped. */
static void abandon_samples(Flash *flash) {
    for (uint32_t index = find_unstamped_index(flash);;) {
        Run run = find_unstamped_run(flash, index, get_open_end(flash));
        if (!run.cell_count) return;
        flash->abandoned_count += run.cell_count;
        index = run.first_index + run.cell_count;
    }
}

/* Commits the open run, whose `start` is link time, without the seconds of earlier runs. */
static void commit_link_run(Flash *flash, uint8_t time_error) {
    int64_t first_second = flash->start - flash->abandoned_count;
    open_stream(flash, flash->previous_end, first_second, time_error);
    if (flash->first_second == NO_SECOND) flash->first_second = first_second;
    int64_t overlap = select_max(flash->start, flash->previous_end) - flash->start;
    flash->first_index = (uint32_t)select_min(flash->first_index + overlap, flash->next_index);
    flash->start += overlap;
    flash->clock_id = LINK_CLOCK_ID;
    commit_head(flash);
}

static void open_run(Flash *flash, uint64_t clock_id, int64_t start, uint8_t time_error) {
    Run run = get_open_run(flash);
    if (flash->clock_id != LINK_CLOCK_ID && flash->clock_id == clock_id) {
        run.gap_start = encode_clock(clock_id);
        append_run(flash, run);
    } else if (flash->clock_id != LINK_CLOCK_ID) {
        abandon_samples(flash);
    } else if (flash->first_second != NO_SECOND) {
        append_run(flash, run);
        flash->previous_end = get_open_end(flash);
        flash->abandoned_count = 0;
    }
    flash->clock_id = clock_id;
    flash->start = start;
    flash->first_index = flash->next_index;
    if (clock_id == LINK_CLOCK_ID) {
        commit_link_run(flash, time_error);
    } else {
        commit_head(flash);
    }
}

void append_symbol(Flash *flash, uint64_t clock_id, int64_t second, int64_t symbol,
                   uint8_t time_error) {
    if (clock_id != flash->clock_id || second > get_open_end(flash) + SECTOR_CELLS) {
        open_run(flash, clock_id, second, time_error);
    }
    if (clock_id == LINK_CLOCK_ID && get_open_end(flash) <= second) {
        open_stream(flash, get_open_end(flash), second, time_error);
    }
    while (get_open_end(flash) <= second) {
        bool is_gap = get_open_end(flash) < second;
        write_cell(flash, is_gap ? MISSING : symbol);
        if (!is_gap || flash->next_index % SECTOR_CELLS == 0) commit_head(flash);
    }
}

void stamp_samples(Flash *flash, uint64_t clock_id, int64_t local_second, int64_t link_second,
                   uint8_t time_error) {
    if (flash->clock_id == LINK_CLOCK_ID) return;
    if (flash->clock_id == clock_id) {
        stamp_samples_before(flash, flash->start, link_second - local_second, time_error);
        flash->start += link_second - local_second;
        commit_link_run(flash, time_error);
    } else {
        open_run(flash, LINK_CLOCK_ID, link_second, time_error);
    }
}

void stamp_samples_before(Flash *flash, int64_t end, int64_t shift_seconds, uint8_t time_error) {
    if (flash->clock_id == LINK_CLOCK_ID) return;
    for (uint32_t index = find_unstamped_index(flash);;) {
        Run run = find_unstamped_run(flash, index, end);
        if (run.start <= end && run.first_index > index && !flash->abandoned_count) {
            /* Cells of no run precede it, so its gap is OVERWRITTEN. */
            flash->abandoned_count = 1;
            commit_head(flash);
        }
        if (!run.cell_count) return;
        index = run.first_index + run.cell_count;
        int64_t start = select_max(run.start + shift_seconds, flash->previous_end);
        int64_t count = select_max(run.start + shift_seconds + run.cell_count - start, 0);
        run = create_run(flash, start, index - (uint32_t)count, (uint32_t)count);
        open_stream(flash, flash->previous_end, start - flash->abandoned_count, time_error);
        append_run(flash, run);
        commit_stamped_run(flash, run);
    }
}

int64_t find_unstamped_burst(Flash *flash, int64_t end, int64_t gap_seconds, int64_t *start) {
    int64_t burst_end = NO_SECOND;
    if (flash->clock_id == LINK_CLOCK_ID) return burst_end;
    for (uint32_t index = find_unstamped_index(flash); burst_end == NO_SECOND;) {
        Run run = find_unstamped_run(flash, index, end);
        if (!run.cell_count) break;
        for (uint32_t offset = 0; offset < run.cell_count; offset++) {
            if (burst_end != NO_SECOND && run.start + offset >= burst_end + gap_seconds) break;
            if (read_cell(flash, run.first_index + offset) == MISSING) continue;
            if (burst_end == NO_SECOND) *start = run.start + offset;
            burst_end = run.start + offset + 1;
        }
        index = run.first_index + run.cell_count;
    }
    return burst_end;
}

void unstamp_samples(Flash *flash, uint64_t clock_id, int64_t start, int64_t shift_seconds) {
    Run run = get_open_run(flash);
    int64_t count = select_max(start + shift_seconds - run.start, 0);
    run.cell_count = (uint32_t)select_min(count, run.cell_count);
    append_run(flash, run);
    flash->clock_id = clock_id;
    flash->previous_end = run.start + run.cell_count;
    flash->start = flash->previous_end - shift_seconds;
    flash->first_index += run.cell_count;
    flash->abandoned_count = 0;
    commit_head(flash);
}

int64_t get_next_second(const Flash *flash) {
    return flash->clock_id == LINK_CLOCK_ID ? get_open_end(flash) : flash->previous_end;
}

/* Reads the closed run in `slot`, or the open run for -1. Returns false if there is none. */
static bool read_run(const Flash *flash, int32_t slot, Run *run) {
    if (slot < 0) {
        *run = get_open_run(flash);
        return flash->clock_id == LINK_CLOCK_ID;
    }
    return read_run_record(flash, (uint32_t)slot, run) && run->gap_start >= MIN_SECOND;
}

/* Whether the gap before `run` has any second, and is not abandoned. */
static bool has_missing_gap(const Flash *flash, const Run *run) {
    if (run->gap_start >= run->start) return false;
    if (run->start > flash->previous_end) return true;
    for (uint32_t slot = 0; slot < count_slots(&flash->run_journal); slot++) {
        Run record;
        if (!read_run_record(flash, slot, &record)) continue;
        if (record.gap_start == ABANDONED_GAP && record.start == run->start) return false;
    }
    return true;
}

/* The oldest second of `run` that the ring holds, or INT64_MAX if it holds none. */
static int64_t get_retained_start(const Flash *flash, const Run *run) {
    int64_t excess = (int64_t)flash->next_index - CAPACITY - run->first_index;
    if (excess <= 0) return run->gap_start;
    return excess < run->cell_count ? run->start + excess : INT64_MAX;
}

int64_t find_oldest_second(const Flash *flash) {
    int64_t second = get_next_second(flash);
    for (int32_t slot = -1; slot < (int32_t)count_slots(&flash->run_journal); slot++) {
        Run run;
        if (!read_run(flash, slot, &run)) continue;
        second = select_min(second, get_retained_start(flash, &run));
    }
    return second;
}

static bool covers_second(const Flash *flash, const Run *run, int64_t second) {
    return get_retained_start(flash, run) <= second && second < run->start + run->cell_count;
}

static bool find_run(Flash *flash, int64_t second, Run *run) {
    if (read_run(flash, -1, run) && covers_second(flash, run, second)) return true;
    for (int32_t slot = 0; !covers_second(flash, &flash->cached_run, second); slot++) {
        if (slot == (int32_t)count_slots(&flash->run_journal)) return false;
        if (!read_run(flash, slot, run) || !covers_second(flash, run, second)) continue;
        if (!has_missing_gap(flash, run)) run->gap_start = run->start;
        flash->cached_run = *run;
    }
    *run = flash->cached_run;
    return true;
}

int64_t read_symbol(const Block *block, int32_t index) {
    Flash *flash = block->flash;
    int64_t second = block->start + index;
    Run run;
    if (second < flash->first_second || second >= get_next_second(flash)) return ABSENT;
    if (!find_run(flash, second, &run)) return OVERWRITTEN;
    if (second < run.start) return MISSING;
    return read_cell(flash, run.first_index + (uint32_t)(second - run.start));
}
