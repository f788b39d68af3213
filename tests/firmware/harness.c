/* One sensor with a chip in memory and a packet log, for tests/support/firmware.py. */
#include <string.h>

#include "body.h"
#include "sensor.h"
#include "timeline.h"

uint8_t chip[FLASH_SECTOR_COUNT * SECTOR_BYTES];
Sensor sensor;
Timeline timeline;
static void (*record_packet)(int64_t, const uint8_t *, int32_t);

void read_nor(uint32_t address, uint8_t *bytes, size_t size) { memcpy(bytes, chip + address, size); }

void program_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    while (size--) chip[address + size] &= bytes[size];
}

void erase_nor(uint32_t address) { memset(chip + address, 0xFF, SECTOR_BYTES); }

/* Sector 0 holds the clock mark. */
void read_clock_mark(ClockMark *mark) {
    if (!is_erased(0, sizeof *mark)) memcpy(mark, chip, sizeof *mark);
}

void write_clock_mark(const ClockMark *mark) { memcpy(chip, mark, sizeof *mark); }

void store_sample(int64_t symbol, const Offset *input_offset, const Measurement *measurement) {
    add_sample(&timeline, input_offset, measurement);
    append_symbol(&sensor.flash, get_flash_clock_id(&timeline), timeline.second, symbol,
                  timeline.time_error);
}

void set_packet_callback(void (*callback)(int64_t, const uint8_t *, int32_t)) {
    record_packet = callback;
}

void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size) {
    record_packet(local_us, packet, size);
}

int64_t get_acknowledged_until(void) { return sensor.settings.acknowledged_until; }

Flash *get_flash(void) { return &sensor.flash; }

uint32_t get_stream_id(void) { return sensor.flash.stream_id; }

int64_t read_second(int64_t second) {
    return read_symbol(&(Block){&sensor.flash, second, 1, false}, 0);
}

int32_t encode_stored_body(int64_t start, int32_t count, bool is_continuation, uint8_t *bytes,
                           int32_t size) {
    Block block = {&sensor.flash, start, count, is_continuation};
    return encode_body(&block, sensor.own->interval_seconds, (Window){bytes, 0, size});
}
