#include "envelope.h"

/* The roughness is that of this many last seconds. */
#define ROUGHNESS_SECONDS 10
/* The width of the roughness. */
#define ROUGHNESS_BITS 6

enum { STATUS_COMPLETE, STATUS_INCOMPLETE, STATUS_NO_SAMPLE };

/* An integer that sorts as the value of `symbol`. The function is its own inverse. */
static int64_t get_sort_key(int64_t symbol) {
    return symbol < -MISSING ? symbol ^ INT64_MAX : symbol;
}

static int measure_roughness(const Block *block) {
    int64_t total = 0, first = MISSING, middle = MISSING;
    int32_t index = (int32_t)select_max(block->count - ROUGHNESS_SECONDS, 0);
    for (; index < block->count; index++) {
        int64_t last = read_symbol(block, index);
        if (is_index(first) && is_index(middle) && is_index(last)) {
            total += compute_magnitude(first - 2 * middle + last);
        }
        first = middle;
        middle = last;
    }
    total = select_min(total, INT32_MAX);
    return count_bits((uint64_t)(total * total));
}

void write_envelope(BitWriter *body, Flash *flash, const Grant *grant) {
    Block block = {flash, grant->start, (int32_t)(grant->end - grant->start), false};
    int64_t low = grant->has_bounds ? get_sort_key(grant->low) : INT64_MIN;
    int64_t high = grant->has_bounds ? get_sort_key(grant->high) : INT64_MAX;
    int64_t minimum = INT64_MAX, maximum = INT64_MIN;
    /* Each overwritten second would cost a search of the run journal. */
    int64_t skipped_count = select_max(find_oldest_second(flash) - block.start, 0);
    int32_t last_index = -1;
    bool is_complete = !skipped_count;
    for (int32_t index = (int32_t)select_min(skipped_count, block.count); index < block.count;
         index++) {
        int64_t key = get_sort_key(read_symbol(&block, index));
        if (key < low || key > high || (MISSING <= key && key <= OVERWRITTEN)) {
            is_complete &= key == MISSING;
            continue;
        }
        minimum = select_min(minimum, key);
        maximum = select_max(maximum, key);
        last_index = index;
    }
    int status = is_complete ? STATUS_COMPLETE : STATUS_INCOMPLETE;
    write_unary(body, last_index < 0 ? STATUS_NO_SAMPLE : status, STATUS_NO_SAMPLE);
    if (last_index < 0) return;
    uint64_t last = (uint64_t)read_symbol(&block, last_index);
    write_unsigned(body, (uint64_t)measure_roughness(&block), ROUGHNESS_BITS);
    write_golomb(body, block.count - 1 - last_index, 0);
    write_symbol_field(body, (int64_t)last);
    write_symbol_field(body, (int64_t)((uint64_t)get_sort_key(maximum) - last));
    write_symbol_field(body, (int64_t)(last - (uint64_t)get_sort_key(minimum)));
}
