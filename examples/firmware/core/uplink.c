#include "uplink.h"

#include "body.h"
#include "envelope.h"
#include "lane.h"

/* The size of the longest report body. */
#define MAX_REPORT_BYTES 40
/* A body has a set bit within this many bytes of its end. */
#define TAIL_BYTES 10
/* A trailer states only a difference of a smaller magnitude. */
#define TRAILER_LIMIT 16384

/* What a flash has of a stream's parent. */
enum { PARENT_NONE, PARENT_HELD, PARENT_OVERWRITTEN, PARENT_UNKNOWN };

void start_tag(Blake2s *hash, const Provisioning *own, uint32_t stream_id, const char *purpose) {
    start_mac(hash, own->sensor_key, purpose);
    hash_integer(hash, stream_id, 4);
}

static uint64_t derive_seed(const Provisioning *own, int64_t start) {
    Blake2s hash;
    start_mac(&hash, own->sensor_key, "seed/5");
    hash_integer(&hash, (uint64_t)start, 8);
    return finish_mac(&hash, 63);
}

static uint64_t compute_block_tag(const Provisioning *own, const Block *block, const Rate *rate,
                                  const Trailer *trailer) {
    uint8_t rate_bytes[RATE_BYTES] = {0};
    write_rate(&(BitWriter){rate_bytes, RATE_BYTES, 0}, rate);
    Blake2s hash;
    start_tag(&hash, own, block->flash->stream_id, "block/5");
    hash_integer(&hash, (uint64_t)block->start, 8);
    hash_bytes(&hash, rate_bytes, RATE_BYTES);
    for (int32_t index = 0; index < block->count; index++) {
        uint8_t bytes[8];
        store_little_endian(bytes, (uint64_t)read_symbol(block, index), 8);
        hash_bytes(&hash, bytes, 8);
    }
    if (trailer) {
        hash_integer(&hash, (uint64_t)trailer->second, 8);
        hash_bytes(&hash, trailer->bytes, (size_t)trailer->size);
    }
    return finish_mac(&hash, rate->coding.tag_bits);
}

/* The number of bits of a body of `body_size` bytes, without trailing zeros. */
static int32_t count_significant_bits(const Provisioning *own, const Block *block,
                                      int32_t body_size) {
    uint8_t tail[TAIL_BYTES] = {0};
    encode_body(block, own->interval_seconds, (Window){tail, body_size - TAIL_BYTES, TAIL_BYTES});
    int32_t index = 8 * TAIL_BYTES - 1;
    while (index && !(tail[index / 8] & 0x80 >> index % 8)) index--;
    return 8 * (body_size - TAIL_BYTES) + index + 1;
}

static int32_t encode_message(const Provisioning *own, const Block *block, int tag_bits,
                              uint64_t tag, BitWriter packet) {
    int32_t body_size = encode_body(block, own->interval_seconds, (Window){0});
    int32_t header_size = (tag_bits + 9) / 8;
    bool is_cut = body_size + header_size > packet.size &&
                  2 + tag_bits + count_significant_bits(own, block, body_size) > 8 * packet.size;
    write_unsigned(&packet, is_cut, 1);
    write_unsigned(&packet, tag, tag_bits);
    if (is_cut) write_unsigned(&packet, (uint64_t)body_size, 15);
    if (is_cut) pad_writer(&packet);
    uint8_t body[MAX_PACKET_BYTES] = {0};
    encode_body(block, own->interval_seconds, (Window){body, 0, packet.size});
    for (int32_t index = 0; index < packet.size; index++) write_unsigned(&packet, body[index], 8);
    int32_t size = packet.size;
    while (!is_cut && size > header_size && !packet.bytes[size - 1]) size--;
    return size;
}

int32_t encode_block_packet(const Provisioning *own, const Block *block, const Rate *rate,
                            int32_t bias, const Trailer *trailer, BitWriter packet) {
    const Coding *coding = &rate->coding;
    uint64_t tag = compute_block_tag(own, block, rate, trailer);
    write_unsigned(&packet, (uint64_t)rate->counter, 1);
    if (!coding->is_syndrome) return encode_message(own, block, coding->tag_bits, tag, packet);
    int32_t size = packet.size;
    if (coding->activity_weight) {
        int32_t bit_count = coding->activity_weight * (measure_activity(block) / 4) / 7;
        bit_count = (int32_t)select_max(bit_count + coding->activity_offset + bias, 8);
        size = (int32_t)select_min(size, (5 + coding->tag_bits + bit_count) / 8);
    }
    write_unsigned(&packet, tag, coding->tag_bits);
    uint64_t seed = derive_seed(own, block->start);
    encode_lane(block, coding, seed, 0, 8 * size - packet.position, packet.bytes + size);
    return size;
}

static void write_trailer(BitWriter *packet, const Block *block, int64_t second) {
    int64_t last = read_symbol(block, block->count - 1), code = 0;
    int64_t newest = read_symbol(&(Block){block->flash, second, 1, false}, 0);
    if (is_index(last) && is_index(newest) && compute_magnitude(newest - last) < TRAILER_LIMIT) {
        code = 2 * compute_magnitude(newest - last) + (newest <= last);
    }
    write_golomb(packet, code, 7);
}

static void write_stream(BitWriter *bits, const Stream *stream, int64_t second) {
    write_unsigned(bits, stream->nonce, NONCE_BITS);
    write_symbol_field(bits, second - stream->start);
    write_golomb(bits, stream->time_error, 0);
}

/* Writes the header of the stream at `depth` relative to `second`. Returns its id, or 0. */
static uint32_t write_stream_header(BitWriter *bits, const Flash *flash, int32_t depth,
                                    int64_t second) {
    Stream stream, previous;
    if (!find_stream(flash, depth, &stream)) return 0;
    int parent = !stream.parent_id                          ? PARENT_NONE
                 : !find_stream(flash, depth + 1, &previous) ? PARENT_UNKNOWN
                 : find_oldest_second(flash) < stream.start  ? PARENT_HELD
                                                             : PARENT_OVERWRITTEN;
    write_stream(bits, &stream, second);
    write_unary(bits, parent, PARENT_UNKNOWN);
    write_unsigned(bits, stream.parent_id, parent ? 32 : 0);
    return compute_stream_id(&stream);
}

int32_t encode_granted_block(const Provisioning *own, Flash *flash, const Grant *grant,
                             int64_t counter, BitWriter packet) {
    const Terms *terms = &grant->terms;
    const Block *block =
        &(Block){flash, grant->start, (int32_t)(grant->end - grant->start), terms->is_continuation};
    Rate rate = INITIAL_RATE;
    rate.counter = counter & 1;
    rate.coding = (Coding){
        .is_syndrome = terms->kind <= GRANT_ADAPTIVE_SYNDROME,
        .tag_bits = terms->tag_bits,
        .profile = terms->profile,
        .activity_weight = terms->kind == GRANT_ADAPTIVE_SYNDROME ? 7 : 0,
        .activity_offset = terms->activity_offset,
    };
    if (terms->kind == GRANT_FRAGMENT) {
        Window window = {packet.bytes, grant->parameter, packet.size};
        int32_t remaining = encode_body(block, own->interval_seconds, window) - window.start;
        return (int32_t)select_max(select_min(remaining, packet.size), 1);
    }
    if (terms->kind == GRANT_INCREMENT) {
        uint64_t seed = derive_seed(own, block->start);
        uint8_t *end = packet.bytes + packet.size;
        encode_lane(block, &rate.coding, seed, terms->lane, 8 * packet.size, end);
        return packet.size;
    }
    if (terms->kind == GRANT_INTRODUCTION) write_stream_header(&packet, flash, 0, grant->end);
    if (terms->has_trailer) write_trailer(&packet, block, grant->second - 1);
    int32_t prefix_size = pad_writer(&packet);
    const Trailer *trailer = &(Trailer){grant->second - 1, packet.bytes, prefix_size};
    BitWriter rest = {packet.bytes + prefix_size, packet.size - prefix_size, 0};
    if (rest.size < get_min_size(terms->tag_bits)) return 0;
    rate.coding.granted_size = rest.size;
    return prefix_size +
           encode_block_packet(own, block, &rate, 0, terms->has_trailer ? trailer : NULL, rest);
}

static void write_newest_reading(BitWriter *body, const Provisioning *own, Flash *flash,
                                 int64_t beacon_second) {
    int64_t end = select_min(get_next_second(flash), beacon_second);
    Block block = {flash, end - own->interval_seconds, own->interval_seconds, false};
    for (int32_t index = block.count; index--;) {
        int64_t symbol = read_symbol(&block, index);
        if (MISSING <= symbol && symbol <= OVERWRITTEN) continue;
        write_golomb(body, beacon_second - 1 - (block.start + index), 0);
        write_symbol_field(body, symbol);
        return;
    }
}

static void write_rate_digest(BitWriter *body, const Rate *rate) {
    uint8_t rate_bytes[RATE_BYTES] = {0};
    write_rate(&(BitWriter){rate_bytes, RATE_BYTES, 0}, rate);
    int width = (int)select_max(count_bits(rate->epoch >> 32), 1);
    write_unsigned(body, (uint64_t)width - 1, 5);
    write_unsigned(body, rate->epoch, width + 32);
    write_golomb(body, rate->counter, 2);
    write_unsigned(body, update_crc(0, rate_bytes, RATE_BYTES), 16);
}

/* Writes nothing if the report does not exist. Returns the stream id that its tag covers. */
static uint32_t write_report_body(BitWriter *body, const Provisioning *own, const Status *status,
                                  const Grant *grant) {
    Flash *flash = status->flash;
    int64_t second = status->beacon->second, oldest_second = find_oldest_second(flash);
    bool has_samples = flash->first_second != NO_SECOND && oldest_second <= second;
    switch (grant->terms.kind) {
    case GRANT_STREAM:
    case GRANT_IDENTITY:
        return write_stream_header(body, flash, grant->parameter, second);
    case GRANT_RATE:
        write_rate_digest(body, status->rate);
        break;
    case GRANT_ENVELOPE:
        if (grant->start < get_next_second(flash)) write_envelope(body, flash, grant);
        break;
    case GRANT_NEWEST:
        if (has_samples) write_newest_reading(body, own, flash, second);
        break;
    case GRANT_BOUNDS:
        if (!has_samples) break;
        write_symbol_field(body, second - oldest_second);
        write_symbol_field(body, oldest_second - flash->first_second);
    }
    return flash->stream_id;
}

int32_t encode_report(const Provisioning *own, const Status *status, const Grant *grant,
                      BitWriter packet) {
    const Terms *terms = &grant->terms;
    uint8_t bytes[MAX_REPORT_BYTES] = {0};
    BitWriter body = {bytes, sizeof bytes, 0};
    uint32_t stream_id = write_report_body(&body, own, status, grant);
    int32_t size = (terms->tag_bits + body.position + 7) / 8, body_size = pad_writer(&body);
    Blake2s hash;
    start_tag(&hash, own, stream_id, terms->kind == GRANT_ENVELOPE ? "extent/5" : "report/5");
    hash_context(&hash, &status->beacon->session, status->beacon->second);
    if (terms->kind == GRANT_ENVELOPE) {
        const int64_t request[] = {grant->start, grant->end, grant->low, grant->high};
        for (int index = 0; index < 4; index++) hash_integer(&hash, (uint64_t)request[index], 8);
    } else {
        hash_integer(&hash, terms->kind, 1);
    }
    hash_bytes(&hash, bytes, (size_t)body_size);
    write_unsigned(&packet, finish_mac(&hash, terms->tag_bits), terms->tag_bits);
    for (int32_t index = 0; index < body_size; index++) write_unsigned(&packet, bytes[index], 8);
    return body_size && size <= packet.size ? size : 0;
}

int32_t encode_alert(const Provisioning *own, const Flash *flash, int64_t second, int64_t symbol,
                     int64_t age, BitWriter packet) {
    Blake2s hash;
    start_tag(&hash, own, flash->stream_id, "alert/5");
    hash_integer(&hash, (uint64_t)second, 8);
    hash_integer(&hash, (uint64_t)symbol, 8);
    write_unsigned(&packet, (uint64_t)own->address, 12);
    write_golomb(&packet, age, 2);
    write_unsigned(&packet, finish_mac(&hash, 40), 40);
    write_symbol_field(&packet, symbol);
    return pad_writer(&packet) <= packet.size ? pad_writer(&packet) : 0;
}

int32_t encode_restart(const Provisioning *own, const Flash *flash, int64_t second,
                       BitWriter packet) {
    Blake2s hash;
    start_tag(&hash, own, flash->stream_id, "boot/5");
    hash_integer(&hash, (uint64_t)second, 8);
    write_unsigned(&packet, (uint64_t)(MAX_ADDRESS_COUNT - 1 - own->address), 12);
    write_unsigned(&packet, finish_mac(&hash, 40), 40);
    write_stream(&packet, &flash->stream, second);
    return pad_writer(&packet) <= packet.size ? pad_writer(&packet) : 0;
}

uint8_t compute_presence(const Provisioning *own, const Status *status) {
    int64_t beacon_second = status->beacon->second;
    int64_t next_second = select_max(get_next_second(status->flash), -(INT64_C(1) << 35));
    Blake2s hash;
    start_mac(&hash, own->sensor_key, "next/5");
    hash_integer(&hash, (uint64_t)beacon_second, 8);
    hash_integer(&hash, (uint64_t)select_min(next_second, beacon_second), 8);
    return (uint8_t)(finish_mac(&hash, 7) << 1 | status->is_unknown);
}
