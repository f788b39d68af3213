#include "rate.h"

void write_rate(BitWriter *bits, const Rate *rate) {
    write_unsigned(bits, rate->epoch, 64);
    write_unsigned(bits, (uint64_t)rate->counter, 64);
    write_unsigned(bits, rate->coding.is_syndrome, 8);
    write_unsigned(bits, (uint64_t)rate->coding.granted_size, 32);
    write_unsigned(bits, rate->coding.tag_bits, 8);
    write_unsigned(bits, rate->coding.profile, 8);
    write_unsigned(bits, rate->coding.activity_weight, 8);
    write_unsigned(bits, (uint64_t)rate->coding.activity_offset, 32);
    write_unsigned(bits, rate->standing.start_ms, 16);
    write_unsigned(bits, (uint64_t)rate->standing.size, 32);
    write_unsigned(bits, rate->standing.bias_group, 8);
    write_unsigned(bits, (uint64_t)rate->low, 64);
    write_unsigned(bits, (uint64_t)rate->high, 64);
}

void read_rate(BitReader *bits, Rate *rate) {
    rate->epoch = read_unsigned(bits, 64);
    rate->counter = (int64_t)read_unsigned(bits, 64);
    rate->coding.is_syndrome = read_unsigned(bits, 8);
    rate->coding.granted_size = (int32_t)read_unsigned(bits, 32);
    rate->coding.tag_bits = (uint8_t)read_unsigned(bits, 8);
    rate->coding.profile = (uint8_t)read_unsigned(bits, 8);
    rate->coding.activity_weight = (uint8_t)read_unsigned(bits, 8);
    rate->coding.activity_offset = (int32_t)read_unsigned(bits, 32);
    rate->standing.start_ms = (uint16_t)read_unsigned(bits, 16);
    rate->standing.size = (int32_t)read_unsigned(bits, 32);
    rate->standing.bias_group = (uint8_t)read_unsigned(bits, 8);
    rate->low = (int64_t)read_unsigned(bits, 64);
    rate->high = (int64_t)read_unsigned(bits, 64);
}
