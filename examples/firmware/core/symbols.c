#include "symbols.h"

#include <math.h>
#include <string.h>

_Static_assert(sizeof(double) == sizeof(int64_t), "the quantizer needs a 64-bit double");

int64_t quantize_value(double value, double error_bound) {
    int64_t pattern;
    if (isnan(value)) return MISSING;
    if (fabs(value) < 2e9 * error_bound) return llrint(value / (1.998 * error_bound));
    memcpy(&pattern, &value, sizeof pattern);
    return pattern;
}
