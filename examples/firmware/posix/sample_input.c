#include "sample_input.h"

#include <err.h>
#include <math.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "udp_radio.h"

/* More lines than a pipe holds come from a recording. */
#define MAX_POLL_LINES 65536

static struct {
    bool has_ended, has_value;
    double value;
    int64_t poll_us, first_line_us, last_line_us, line_count;
} input;

static bool is_recording(void) {
    struct stat status;
    return !fstat(STDIN_FILENO, &status) && S_ISREG(status.st_mode);
}

/* Gets the next line's value, or NaN if it is no number. Returns false if no line is ready. */
static bool read_line(double *value) {
    static char line[1024];
    static size_t length;
    struct pollfd request = {.fd = STDIN_FILENO, .events = POLLIN};
    while (!input.has_ended && poll(&request, 1, 0) > 0) {
        input.has_ended = read(STDIN_FILENO, line + length, 1) <= 0;
        if (input.has_ended && !length) break;
        if (input.has_ended || line[length] == '\n') {
            char *end;
            line[length] = '\0';
            length = 0;
            double number = strtod(line, &end);
            *value = end > line && !end[strspn(end, " \t\r")] ? number : NAN;
            return true;
        }
        if (++length == sizeof line) errx(2, "standard input: a line exceeds %zu bytes", length);
    }
    return false;
}

void poll_input(void) {
    if (input.has_ended || is_recording()) return;
    int64_t previous_us = input.poll_us, count = 0;
    input.poll_us = read_monotonic_us();
    while (count <= MAX_POLL_LINES && read_line(&input.value)) count++;
    if (count) {
        if (!input.line_count) input.first_line_us = input.poll_us;
        input.line_count += count;
        input.last_line_us = input.poll_us;
        input.has_value = true;
    }
    if (read_monotonic_us() - previous_us > MAX_INPUT_DELAY_US) input.has_value = false;
    bool is_burst = input.line_count && input.last_line_us - input.first_line_us < MICROSECONDS;
    if (count > MAX_POLL_LINES || (input.has_ended && is_burst)) {
        errx(2, "standard input: a pipe is sampled live; replay a recording with `< FILE`");
    }
}

bool read_sample(bool is_overdue, double *value) {
    if (is_recording()) return read_line(value);
    if (input.has_ended && !input.has_value) return false;
    *value = input.has_value && !is_overdue ? input.value : NAN;
    if (!is_overdue) input.has_value = false;
    return true;
}
