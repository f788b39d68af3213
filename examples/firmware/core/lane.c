#include "lane.h"

/* `run` is the number of equal symbols up to `previous`. */
typedef struct {
    int64_t previous;
    int32_t run, quarter_bits;
} Activity;

static void update_activity(Activity *activity, int64_t symbol) {
    static const uint8_t RUN_TERMS[5] = {4, 10, 15, 19, 21};
    if (activity->run && symbol != activity->previous) {
        activity->quarter_bits += RUN_TERMS[select_min(count_bits((uint64_t)activity->run), 5) - 1];
        activity->run = 0;
        if (is_index(symbol) && is_index(activity->previous)) {
            int width = count_bits((uint64_t)compute_magnitude(symbol - activity->previous));
            activity->quarter_bits += width > 1 ? 4 * width : 0;
        } else {
            activity->quarter_bits += 20;
        }
    }
    activity->previous = symbol;
    activity->run++;
}

int32_t measure_activity(const Block *block) {
    Activity activity = {0};
    for (int32_t index = 0; index < block->count; index++) {
        update_activity(&activity, read_symbol(block, index));
    }
    return activity.quarter_bits;
}

static uint64_t absorb_word(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * UINT64_C(0x2545F4914F6CDD1D) + 1;
    hash = (hash ^ hash >> 32) * UINT64_C(0x5851F42D4C957F2D);
    return hash ^ hash >> 32;
}

/* `f(distance)`. */
static int64_t compute_tail_weight(int profile, int64_t n, int64_t distance) {
    static const uint8_t WIDTHS[4] = {1, 4, 14, 40};
    int64_t width = select_max(1, n * WIDTHS[profile % 4] / 64);
    if (profile % 4 < 2) return 65536 / (distance + width + select_max(distance, width));
    return select_max(width - distance, 0);
}

/* `S(j) - S(j - 1)`. */
static int64_t compute_tail_term(int profile, int64_t n, int64_t j) {
    return compute_tail_weight(profile, n, n - j) - compute_tail_weight(profile, n, n);
}

typedef struct {
    int64_t n, bit_count, tail_sum;
    int profile;
} Layout;

/* `t(d)`. */
static int64_t compute_tail_bits(int profile, int64_t spread_count, int64_t d) {
    static const uint8_t HALF_WIDTHS[4] = {5, 10, 20, 48};
    int64_t root = profile / 4 - 4, moved_count = select_min(root * root / 2, spread_count);
    return 256 * moved_count * d / (d + HALF_WIDTHS[profile % 4]);
}

/* `C(i)`, given `S(i)`. */
static int64_t count_leading_bits(const Layout *layout, int64_t i, int64_t partial_sum) {
    static const uint8_t SHARES[8] = {0, 6, 11, 16, 22, 30, 42, 58};
    int64_t n = layout->n, tail_sum = layout->tail_sum;
    int64_t spread_count = layout->bit_count - select_min(5, layout->bit_count / 8);
    if (layout->profile >= 32) {
        int64_t total = compute_tail_bits(layout->profile, spread_count, n);
        int64_t rest = compute_tail_bits(layout->profile, spread_count, n - i);
        return ((256 * spread_count - total) * i / n + total - rest) / 256;
    }
    int64_t share = SHARES[layout->profile / 4];
    int64_t weight = (64 - share) * i * tail_sum + share * partial_sum * n;
    return spread_count * weight / (64 * n * tail_sum);
}

void encode_lane(const Block *block, const Coding *coding, uint64_t seed, int lane,
                 int32_t bit_count, uint8_t *end) {
    int32_t n = block->count, emitted_count = 0;
    Layout layout = {n, bit_count, 0, coding->profile};
    for (int32_t j = 1; j <= n; j++) layout.tail_sum += compute_tail_term(coding->profile, n, j);
    int64_t sum_before_last = layout.tail_sum - compute_tail_term(coding->profile, n, n);
    int64_t max_target = count_leading_bits(&layout, n - 1, sum_before_last), partial_sum = 0;
    int64_t weight = lane == 0 && coding->activity_weight >= 5 ? coding->activity_weight : 0;
    int64_t paced_bits = weight ? select_max(bit_count - coding->activity_offset, 0) : 0;
    Activity activity = {0};
    uint64_t hash = seed;
    for (int32_t i = 0; i < n; i++) {
        int64_t symbol = read_symbol(block, i), target = bit_count;
        partial_sum += compute_tail_term(coding->profile, n, i + 1);
        if (i < n - 1) {
            int64_t pacing = weight * activity.quarter_bits / 28 - paced_bits * i / (n - 1);
            target = count_leading_bits(&layout, i + 1, partial_sum);
            target = select_min(target + pacing, max_target);
        }
        update_activity(&activity, symbol);
        uint64_t word = hash + (uint64_t)symbol;
        hash = absorb_word(hash, (uint64_t)symbol);
        if (lane) word = absorb_word(hash, (uint64_t)lane);
        target = select_min(target, emitted_count + 32);
        for (; emitted_count < target; emitted_count++, word >>= 1) {
            end[-1 - emitted_count / 8] |= (uint8_t)((word & 1) << emitted_count % 8);
        }
    }
}
