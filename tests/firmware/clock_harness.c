/* Adds the POSIX host's clock mark to harness.c, for test_clock_mark.py. */
#include "../../examples/firmware/posix/unverified_samples.c"

extern uint8_t chip[];

void overwrite_nor(uint32_t address, const uint8_t *bytes, size_t size) {
    memcpy(chip + address, bytes, size);
}

void restart_process(Flash *flash, uint64_t clock_id, int64_t second) {
    mark = saved_mark = (ClockMark){0};
    system_offset_us = 0;
    system_start = -NO_END;
    resume_clock_mark(flash, clock_id, second);
}

/* A clock that has measured `offset_us` in a reply with `references`. */
const RadioClock *create_clock(int64_t offset_us, const uint8_t *references) {
    static RadioClock clock = {.confirmed_references = {1}};
    memcpy(clock.references, references, REFERENCES_BYTES);
    clock.offset_us = clock.low_us = clock.high_us = offset_us;
    return &clock;
}
