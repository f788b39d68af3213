#include "bits.h"

#include "symbols.h"

/* The limit of a Golomb code's zeros, which keeps sums of fields within 64 bits. */
#define MAX_GOLOMB_ZEROS 40
/* The width that announces a 64-bit symbol. */
#define RAW_WIDTH 31

int32_t validate_field(BitReader *reader, int64_t value, int32_t minimum, int32_t maximum) {
    if (minimum <= value && value <= maximum) return (int32_t)value;
    reader->is_malformed = true;
    return minimum;
}

int32_t validate_magnitude(BitReader *reader, int64_t value) {
    return validate_field(reader, value, -MAX_FIELD_VALUE, MAX_FIELD_VALUE);
}

uint64_t read_unsigned(BitReader *reader, int bit_count) {
    uint64_t value = 0;
    validate_field(reader, reader->position + bit_count, 0, 8 * reader->size);
    for (; bit_count-- && !reader->is_malformed; reader->position++) {
        uint8_t byte = reader->bytes[reader->position / 8];
        value = value << 1 | (byte >> (7 - reader->position % 8) & 1);
    }
    return value;
}

bool has_set_bits(BitReader reader) {
    while (!reader.is_malformed) {
        if (read_unsigned(&reader, 1)) return true;
    }
    return false;
}

int read_unary(BitReader *reader, int maximum) {
    int value = 0;
    while (value < maximum && !read_unsigned(reader, 1)) value++;
    return value;
}

int64_t read_golomb(BitReader *reader, int order) {
    int zero_count = read_unary(reader, MAX_GOLOMB_ZEROS + 1);
    int width = order + (int)validate_field(reader, zero_count, 0, MAX_GOLOMB_ZEROS);
    return (INT64_C(1) << width) + (int64_t)read_unsigned(reader, width) - (INT64_C(1) << order);
}

int64_t decode_signed(int64_t index) { return index % 2 ? (index + 1) / 2 : -index / 2; }

int64_t read_signed(BitReader *reader, int order) {
    return decode_signed(read_golomb(reader, order));
}

uint8_t read_tag_bits(BitReader *reader, int default_bits) {
    return (uint8_t)validate_field(reader, default_bits + read_signed(reader, 0), 32, 62);
}

int64_t read_symbol_field(BitReader *reader) {
    int width = (int)read_unsigned(reader, 5);
    if (width == RAW_WIDTH) return (int64_t)(read_unsigned(reader, 64) ^ UINT64_C(1) << 63);
    int64_t code = (INT64_C(1) << width) + (int64_t)read_unsigned(reader, width);
    return code % 2 ? code / 2 : -code / 2;
}

void write_unsigned(BitWriter *writer, uint64_t value, int bit_count) {
    for (; bit_count--; writer->position++) {
        bool is_stored = 0 <= writer->position && writer->position < 8 * writer->size;
        if (is_stored && value >> bit_count & 1) {
            writer->bytes[writer->position / 8] |= (uint8_t)(0x80 >> writer->position % 8);
        }
    }
}

void write_golomb(BitWriter *writer, int64_t value, int order) {
    uint64_t code = (uint64_t)value + (UINT64_C(1) << order);
    writer->position += count_bits(code) - order - 1;
    write_unsigned(writer, code, count_bits(code));
}

void write_signed(BitWriter *writer, int64_t value, int order) {
    write_golomb(writer, value > 0 ? 2 * value - 1 : -2 * value, order);
}

void write_unary(BitWriter *writer, int value, int maximum) {
    writer->position += value;
    write_unsigned(writer, 1, value < maximum);
}

void write_symbol_field(BitWriter *writer, int64_t symbol) {
    if (is_index(symbol)) {
        uint64_t code = (uint64_t)(symbol >= 0 ? 2 * symbol + 1 : -2 * symbol);
        write_unsigned(writer, (uint64_t)count_bits(code) - 1, 5);
        write_unsigned(writer, code, count_bits(code) - 1);
    } else {
        write_unsigned(writer, RAW_WIDTH, 5);
        write_unsigned(writer, (uint64_t)symbol ^ UINT64_C(1) << 63, 64);
    }
}

int32_t pad_writer(BitWriter *writer) {
    writer->position += -writer->position & 7;
    return writer->position / 8;
}
