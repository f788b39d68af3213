/* The bit fields of packets, most significant bit first. */
#ifndef ROKSTAD_BITS_H
#define ROKSTAD_BITS_H

#include "integers.h"

/* The limit of the magnitude of a coded size, bias or activity offset. */
#define MAX_FIELD_VALUE INT32_C(100000)

/* After an error, `is_malformed` stays set and the values read are meaningless. */
typedef struct {
    const uint8_t *bytes;
    int32_t size, position;
    bool is_malformed;
} BitReader;

/* The `size` bytes start as zeros. Bits outside them advance `position`, but are not stored. */
typedef struct {
    uint8_t *bytes;
    int32_t size, position;
} BitWriter;

/* Whether any unread bit is 1. It is false after an error. */
bool has_set_bits(BitReader reader);
uint64_t read_unsigned(BitReader *reader, int bit_count);
int64_t read_golomb(BitReader *reader, int order);
/* The value at `index` in 0, 1, -1, 2, -2, ... */
int64_t decode_signed(int64_t index);
int64_t read_signed(BitReader *reader, int order);
int read_unary(BitReader *reader, int maximum);
uint8_t read_tag_bits(BitReader *reader, int default_bits);
int64_t read_symbol_field(BitReader *reader);
/* Returns `value` if it is in `[minimum, maximum]`. Otherwise the packet is malformed. */
int32_t validate_field(BitReader *reader, int64_t value, int32_t minimum, int32_t maximum);
/* The same for a coded size, bias or activity offset. */
int32_t validate_magnitude(BitReader *reader, int64_t value);

void write_unsigned(BitWriter *writer, uint64_t value, int bit_count);
void write_golomb(BitWriter *writer, int64_t value, int order);
void write_signed(BitWriter *writer, int64_t value, int order);
void write_unary(BitWriter *writer, int value, int maximum);
void write_symbol_field(BitWriter *writer, int64_t symbol);
/* Pads to a whole byte, and returns the number of bytes written. */
int32_t pad_writer(BitWriter *writer);

#endif
