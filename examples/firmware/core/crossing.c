#include "crossing.h"

/* A longer time within the limits resets `rearm_seconds`. */
#define REARM_RESET_SECONDS 600
/* The limit of `rearm_seconds`. */
#define MAX_REARM_SECONDS 64

static bool is_beyond_limits(const Rate *rate, int64_t symbol) {
    return symbol != MISSING && ((rate->low != NO_LIMIT && symbol <= rate->low) ||
                                 (rate->high != NO_LIMIT && symbol >= rate->high));
}

void detect_crossing(Crossing *crossing, const Rate *rate, int64_t second, int64_t symbol) {
    if (!is_beyond_limits(rate, symbol)) return;
    if (second > crossing->beyond_second + REARM_RESET_SECONDS) crossing->rearm_seconds = 1;
    if (second > crossing->beyond_second + crossing->rearm_seconds) {
        crossing->second = crossing->backoff_second = second;
        crossing->symbol = symbol;
        if (crossing->rearm_seconds < MAX_REARM_SECONDS) crossing->rearm_seconds *= 2;
    }
    crossing->beyond_second = second;
}

void clear_crossing(Crossing *crossing, int64_t until) {
    if (crossing->second < until) crossing->second = NO_SECOND;
}

int compute_backoff_exponent(const Crossing *crossing, int64_t second, int64_t period) {
    int64_t attempt = divide_floor(second - crossing->backoff_second, period);
    return attempt < 2 ? 0 : (int)select_min(select_max(attempt / 5, 1), 6);
}
