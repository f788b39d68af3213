#include "sample_input.h"

#include <err.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "machine.h"

/* More lines than a pipe holds come from a recording. */
#define MAX_POLL_LINES 65536
/* The interval between polls of live input. */
#define INPUT_POLL_INTERVAL_US 50000
/* After a longer interval between polls, the age of the waiting lines is too uncertain. */
#define MAX_INPUT_DELAY_US 400000
/* The arrivals that can wait for a stalled flash: those of 54 minutes or more. */
#define MAX_ARRIVALS 65536

/* The newest line of a poll, and the times between which it arrived. */
typedef struct {
    int64_t time_us, latest_us;
    double value;
} Arrival;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static struct {
    bool has_ended;
    int64_t poll_us, first_line_us, last_line_us, line_count, first_arrival, next_arrival;
    Arrival arrivals[MAX_ARRIVALS];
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

static void poll_input(void) {
    if (input.has_ended) return;
    double value = NAN;
    int64_t previous_us = input.poll_us, count = 0;
    input.poll_us = read_local_us();
    while (count <= MAX_POLL_LINES && read_line(&value)) count++;
    if (count) {
        if (!input.line_count) input.first_line_us = input.poll_us;
        input.line_count += count;
        input.last_line_us = input.poll_us;
    }
    bool has_room = input.next_arrival - input.first_arrival < MAX_ARRIVALS;
    int64_t read_us = read_local_us();
    if (count && has_room && read_us - previous_us <= MAX_INPUT_DELAY_US) {
        Arrival arrival = {previous_us, read_us, value};
        input.arrivals[input.next_arrival++ % MAX_ARRIVALS] = arrival;
    }
    bool is_burst = input.line_count && input.last_line_us - input.first_line_us < MICROSECONDS;
    if (count > MAX_POLL_LINES || (input.has_ended && is_burst)) {
        errx(2, "standard input: a pipe is sampled live; replay a recording with `< FILE`");
    }
}

static void *run_input_thread(void *argument) {
    for (bool has_ended = false; !has_ended; usleep(INPUT_POLL_INTERVAL_US)) {
        pthread_mutex_lock(&mutex);
        poll_input();
        has_ended = input.has_ended;
        pthread_mutex_unlock(&mutex);
    }
    return argument;
}

void start_input(void) {
    pthread_t thread;
    if (!is_recording() && pthread_create(&thread, NULL, run_input_thread, NULL)) {
        errx(1, "cannot start the input thread");
    }
}

bool read_sample(int64_t sample_us, int64_t until_us, double *value, Offset *offset) {
    *offset = (Offset){0, 0};
    if (is_recording()) return read_line(value);
    pthread_mutex_lock(&mutex);
    poll_input();
    bool has_input = !input.has_ended || input.first_arrival < input.next_arrival;
    int64_t distance_us = INT64_MAX;
    for (*value = NAN; input.first_arrival < input.next_arrival; input.first_arrival++) {
        Arrival arrival = input.arrivals[input.first_arrival % MAX_ARRIVALS];
        if (arrival.latest_us > until_us) break;
        if (compute_magnitude(arrival.time_us - sample_us) >= distance_us) continue;
        distance_us = compute_magnitude(arrival.time_us - sample_us);
        *value = arrival.value;
        *offset = (Offset){arrival.time_us - sample_us, arrival.latest_us - sample_us};
    }
    pthread_mutex_unlock(&mutex);
    return has_input;
}
