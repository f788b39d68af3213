#include "body.h"

#include "bits.h"

/* The number that `encode_with_model` takes for the difference model. The linear ones follow. */
#define DIFFERENCE_MODEL (-1)
/* The number of linear predictors. */
#define PREDICTOR_COUNT 64

/* The table M of the linear models. */
static const int16_t MASSES[2][17] = {
    {0, 9990, 18430, 24520, 28290, 30340, 31330, 31750, 31910, 31965, 31984, 31992, 31996, 31998,
     31999, 32000, 32000},
    {0, 11300, 19200, 23900, 26700, 28400, 29500, 30230, 30730, 31080, 31330, 31520, 31660, 31770,
     31860, 31935, 32000},
};

/* The symbol from which a continuation starts. Any other body has MISSING. */
static int64_t read_predecessor(const Block *block) {
    return block->is_continuation ? read_symbol(block, -1) : MISSING;
}

/* Codes the symbol at `index`, and returns how many further symbols that consumed. */
static int32_t encode_escape(RangeCoder *coder, const Block *block, int32_t index, int64_t last) {
    int64_t symbol = read_symbol(block, index);
    if (MISSING <= symbol && symbol <= OVERWRITTEN) {
        int32_t run = 1, remaining = block->count - index;
        while (run < remaining && read_symbol(block, index + run) == symbol) run++;
        encode_bits(coder, symbol - MISSING, 2);
        encode_bits(coder, run > 1, 1);
        if (run > 1) encode_bits(coder, run - 1, count_bits((uint64_t)remaining - 1));
        return run - 1;
    }
    int64_t difference = is_index(symbol) ? symbol - last : INT32_MAX;
    int64_t code = difference >= 0 ? 2 * difference + 1 : -2 * difference;
    int width = count_bits((uint64_t)code) - 1;
    encode_bits(coder, 3, 2);
    encode_bits(coder, width, 5);
    encode_bits(coder, width < 31 ? code : symbol, width < 31 ? width : 64);
    return 0;
}

/* A context is unused while its `count` is 0. */
typedef struct {
    uint16_t probability, count;
} Context;

typedef struct {
    Context change[5], far, reversal[2], wider[4][5];
    int64_t rate, size, run;
    bool was_negative;
} DifferenceModel;

static bool encode_decision(RangeCoder *coder, Context *context, int prior, int weight, bool bit) {
    if (!context->count) *context = (Context){(uint16_t)(1024L * prior), (uint16_t)weight};
    int64_t probability = context->probability;
    encode_interval(coder, bit ? 0 : probability, bit ? probability : 65536);
    context->count = (uint16_t)select_min(context->count + 1, 24);
    probability += divide_floor((bit ? 65280 : 256) - probability, context->count);
    context->probability = (uint16_t)probability;
    return bit;
}

/* Returns false if the symbol needs an escape. */
static bool encode_difference(RangeCoder *coder, DifferenceModel *model, int64_t difference) {
    static const uint8_t CHANGE_PRIORS[5] = {1, 5, 13, 27, 44};
    int64_t rate = model->rate, magnitude = compute_magnitude(difference);
    int level = (rate >= 10) + (rate >= 30) + (rate >= 77) + (rate >= 140);
    if (!encode_decision(coder, &model->change[level], CHANGE_PRIORS[level], 12, magnitude > 0)) {
        model->rate += divide_floor(-rate, 6);
        model->size = model->size * 7 / 8;
        model->run++;
        return true;
    }
    if (encode_decision(coder, &model->far, 1, 12, magnitude >= 512)) return false;
    bool is_reversal = (difference < 0) != model->was_negative;
    encode_decision(coder, &model->reversal[model->run > 1], 44, 6, is_reversal);
    int width = count_bits((uint64_t)magnitude) - 1;
    int usual_width = (int)select_min(model->size >> 8, 3);
    for (int step = 0; step <= select_min(width, 7); step++) {
        int prior = step < usual_width ? 38 : usual_width + step > 0 ? 19 : 9;
        Context *context = &model->wider[usual_width][select_min(step, 4)];
        encode_decision(coder, context, prior, 4, step < width);
    }
    encode_bits(coder, magnitude, width);
    model->rate += divide_floor((width > 0 ? 384 : 256) - rate, 6);
    model->size += divide_floor((384 * width + 115 - model->size) * 2, 5);
    model->run = 0;
    model->was_negative = difference < 0;
    return true;
}

static void encode_differences(RangeCoder *coder, const Block *block) {
    DifferenceModel model = {.rate = 64};
    bool has_index = is_index(read_predecessor(block));
    int64_t last = has_index ? read_predecessor(block) : 0;
    for (int32_t index = 0; index < block->count; index++) {
        int64_t symbol = read_symbol(block, index);
        int64_t difference = is_index(symbol) ? symbol - last : INT32_MAX;
        if (!has_index || !encode_difference(coder, &model, difference)) {
            index += encode_escape(coder, block, index, last);
        }
        if (is_index(symbol)) {
            last = symbol;
            has_index = true;
        }
    }
}

/* All but `count` are in 1/256 of an index. */
typedef struct {
    int64_t count, level, last, before;
} History;

static int64_t predict_location(const History *history, int predictor) {
    static const int8_t WEIGHTS[4] = {0, 4, -7, -14};
    int64_t sum = 4 * ((predictor & 15) - 7) * (history->last - history->level) +
                  WEIGHTS[predictor >> 4] * (history->before - history->level);
    return history->level + shift_right(sum, 4);
}

static void update_history(History *history, int64_t symbol) {
    history->count++;
    history->level += divide_floor(256 * symbol - history->level, select_min(history->count, 16));
    history->before = history->count > 1 ? history->last : 256 * symbol;
    history->last = 256 * symbol;
}

static History start_history(const Block *block) {
    History history = {0};
    int64_t symbol = read_predecessor(block);
    if (is_index(symbol)) update_history(&history, symbol);
    return history;
}

static int64_t get_initial_scale(int code) {
    return (int64_t)(10 + 4 * (code & 1)) << ((code >> 1) + 1);
}

typedef struct {
    int predictor, scale_code;
} LinearFit;

static LinearFit fit_linear_model(const Block *block) {
    int64_t errors[PREDICTOR_COUNT] = {0};
    History history = start_history(block);
    LinearFit fit = {0};
    for (int32_t index = 0; index < block->count; index++) {
        int64_t symbol = read_symbol(block, index);
        if (!is_index(symbol)) continue;
        for (int predictor = 0; history.count && predictor < PREDICTOR_COUNT; predictor++) {
            int64_t location = predict_location(&history, predictor);
            errors[predictor] += compute_magnitude(256 * symbol - location);
        }
        update_history(&history, symbol);
    }
    for (int predictor = 1; predictor < PREDICTOR_COUNT; predictor++) {
        if (errors[predictor] < errors[fit.predictor]) fit.predictor = predictor;
    }
    for (; fit.scale_code < 31; fit.scale_code++) {
        int64_t scale = get_initial_scale(fit.scale_code);
        if (6 * scale * (history.count - 1) >= 5 * errors[fit.predictor]) break;
    }
    return fit;
}

typedef struct {
    const int16_t *masses;
    int64_t scale, position, radius;
} Distribution;

/* The function F of the linear models. */
static int64_t compute_cumulative(const Distribution *distribution, int64_t cell) {
    int64_t edge = 256 * cell - (distribution->position & 255);
    int64_t distance = select_min((compute_magnitude(edge) << 9) / distribution->scale, 4095);
    const int16_t *masses = distribution->masses + (distance >> 8);
    int64_t mass = masses[0] + ((masses[1] - masses[0]) * (distance & 255) >> 8);
    return (32000 + (edge > 0 ? mass : -mass)) * 65 / 64 + cell + distribution->radius;
}

/* Returns false if `symbol` needs an escape. */
static bool encode_residual(RangeCoder *coder, int model, int64_t location, int64_t scale,
                            int64_t symbol) {
    int shift = count_bits((uint64_t)select_max(scale, 20) / 4096);
    scale = select_max(scale, 20) >> shift;
    int64_t position = shift_right(location + 128, shift), radius = (scale >> 5) + 1;
    Distribution distribution = {MASSES[model], scale, position, radius};
    int64_t cell = radius + 1;
    if (is_index(symbol)) cell = shift_right(symbol, shift) - shift_right(position, 8);
    if (compute_magnitude(cell) > radius) {
        encode_interval(coder, compute_cumulative(&distribution, radius + 1), 65536);
        return false;
    }
    encode_interval(coder, compute_cumulative(&distribution, cell),
                    compute_cumulative(&distribution, cell + 1));
    encode_bits(coder, symbol, shift);
    return true;
}

static void encode_residuals(RangeCoder *coder, const Block *block, LinearFit fit, int model) {
    History history = start_history(block);
    int64_t scale = get_initial_scale(fit.scale_code);
    encode_bits(coder, fit.predictor << 6 | fit.scale_code << 1 | model, 12);
    for (int32_t index = 0; index < block->count; index++) {
        int64_t symbol = read_symbol(block, index);
        int64_t location = predict_location(&history, fit.predictor);
        if (!history.count || !encode_residual(coder, model, location, scale, symbol)) {
            index += encode_escape(coder, block, index, history.last / 256);
        }
        if (!is_index(symbol)) continue;
        if (history.count) {
            int64_t error = compute_magnitude(256 * symbol - location);
            scale += shift_right(select_min(error, 16 * scale + 256) - scale, model ? 2 : 5);
        }
        update_history(&history, symbol);
    }
}

static int32_t encode_with_model(const Block *block, LinearFit fit, int model, Window window) {
    RangeCoder coder;
    start_coder(&coder, window);
    encode_bits(&coder, model != DIFFERENCE_MODEL, 1);
    if (model == DIFFERENCE_MODEL) {
        encode_differences(&coder, block);
    } else {
        encode_residuals(&coder, block, fit, model);
    }
    return finish_coder(&coder);
}

static int32_t encode_sample_list(const Block *block, int32_t interval_seconds, Window window) {
    BitWriter writer = {window.bytes, window.size, -8 * window.start};
    int width = count_bits((uint64_t)block->count - 1);
    int64_t previous_symbol = 0;
    for (int32_t index = 0, previous_index = -1; index < block->count; index++) {
        int64_t symbol = read_symbol(block, index);
        if (symbol == ABSENT || symbol == OVERWRITTEN) {
            write_unsigned(&writer, 1, 2);
            write_unsigned(&writer, (uint64_t)index, width);
            while (index + 1 < block->count && read_symbol(block, index + 1) == symbol) index++;
            write_unsigned(&writer, (uint64_t)index, width);
            write_unsigned(&writer, symbol == OVERWRITTEN, 1);
        } else if (symbol != MISSING) {
            write_unsigned(&writer, 1, 1);
            if (previous_index < 0) {
                write_unsigned(&writer, (uint64_t)index, width);
            } else {
                write_signed(&writer, index - previous_index - interval_seconds, 0);
            }
            write_symbol_field(&writer, (int64_t)((uint64_t)symbol - (uint64_t)previous_symbol));
            previous_symbol = symbol;
            previous_index = index;
        }
    }
    return window.start + pad_writer(&writer);
}

int32_t encode_body(const Block *block, int32_t interval_seconds, Window window) {
    if (interval_seconds != 1) return encode_sample_list(block, interval_seconds, window);
    LinearFit fit = fit_linear_model(block);
    int best_model = DIFFERENCE_MODEL;
    int32_t best_size = INT32_MAX;
    for (int model = DIFFERENCE_MODEL; model <= 1; model++) {
        int32_t size = encode_with_model(block, fit, model, (Window){0});
        if (size < best_size) {
            best_model = model;
            best_size = size;
        }
    }
    return encode_with_model(block, fit, best_model, window);
}
