#include "range_coder.h"

static void emit_pending_bytes(RangeCoder *coder, int carry) {
    for (; coder->pending_count; coder->pending_count--, coder->pending_byte = 0xFF) {
        uint8_t byte = (uint8_t)(coder->pending_byte + carry);
        int32_t index = coder->byte_count++ - coder->window.start;
        if (0 <= index && index < coder->window.size) coder->window.bytes[index] = byte;
        if (byte) coder->body_size = coder->byte_count;
    }
}

static void shift_low(RangeCoder *coder) {
    if (coder->low >> 24 != 0xFF) {
        emit_pending_bytes(coder, (int)(coder->low >> 32));
        coder->pending_byte = (uint8_t)(coder->low >> 24);
    }
    coder->pending_count++;
    coder->low = (coder->low & 0xFFFFFF) << 8;
}

void start_coder(RangeCoder *coder, Window window) {
    *coder = (RangeCoder){.window = window, .range = UINT64_C(1) << 32, .pending_byte = 0xFF};
}

void encode_interval(RangeCoder *coder, int64_t low, int64_t high) {
    uint64_t unit = coder->range >> 16;
    coder->low += unit * (uint64_t)low;
    coder->range = unit * (uint64_t)(high - low);
    for (; coder->range < UINT64_C(1) << 24; coder->range <<= 8) shift_low(coder);
}

void encode_bits(RangeCoder *coder, int64_t value, int bit_count) {
    for (; bit_count > 0; bit_count -= 8, value = shift_right(value, 8)) {
        int width = (int)select_min(bit_count, 8);
        int64_t group = value & ((1 << width) - 1);
        encode_interval(coder, group << (16 - width), (group + 1) << (16 - width));
    }
}

int32_t finish_coder(RangeCoder *coder) {
    uint64_t mask = UINT32_MAX;
    while (((coder->low + mask) & ~mask) >= coder->low + coder->range) mask >>= 1;
    coder->low = (coder->low + mask) & ~mask;
    shift_low(coder);
    emit_pending_bytes(coder, 0);
    return coder->body_size;
}
