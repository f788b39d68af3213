#include "provisioning_file.h"

#include <err.h>
#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
    const char *path;
    /* A line feed and then the file, so that a line feed precedes every key. */
    char text[1 << 16];
} Document;

static const char *find_value(const Document *document, const char *key) {
    char pattern[64];
    snprintf(pattern, sizeof pattern, "\n%s = ", key);
    const char *match = strstr(document->text, pattern);
    if (!match) errx(2, "%s: %s is missing", document->path, key);
    return match + strlen(pattern);
}

static double read_number(const Document *document, const char *key, double low, double high) {
    double value = strtod(find_value(document, key), NULL);
    if (!(low <= value && value <= high)) {
        errx(2, "%s: %s must be in [%g, %g], got %g", document->path, key, low, high, value);
    }
    return value;
}

static int32_t read_integer(const Document *document, const char *key, int32_t minimum) {
    return (int32_t)read_number(document, key, minimum, INT32_MAX);
}

static int32_t read_microseconds(const Document *document, const char *key) {
    return (int32_t)lrint(1000 * read_number(document, key, 0, 1000));
}

static void read_key(const Document *document, const char *key, uint8_t *bytes) {
    static const char BASE64[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    const char *digit = find_value(document, key) + 1;
    if (strspn(digit, BASE64) * 6 / 8 != KEY_BYTES) {
        errx(2, "%s: %s must be %d bytes in base64", document->path, key, KEY_BYTES);
    }
    for (unsigned bits = 0, bit_count = 0, size = 0; size < KEY_BYTES; digit++) {
        bits = bits << 6 | (unsigned)(strchr(BASE64, *digit) - BASE64);
        bit_count += 6;
        if (bit_count >= 8) bytes[size++] = (uint8_t)(bits >> (bit_count -= 8));
    }
}

static void read_rotation(const Document *document, Provisioning *own) {
    int count = sscanf(find_value(document, "rotation"), "[%4" SCNd32 " ,%4" SCNd32 " ,%4" SCNd32,
                       &own->block_length, &own->stride, &own->offset);
    if (count != 3 || own->block_length < 1) {
        errx(2, "%s: rotation must be [block_length, stride, offset]", document->path);
    }
}

/* Ends the string `value` at its closing quote, and returns its content with any escapes. */
static const char *terminate_string(Document *document, const char *value) {
    char *end = document->text + (value - document->text) + 1;
    for (; *end && *end != *value; end++) {
        if (*end == '\\' && end[1]) end++;
    }
    *end = '\0';
    return value + 1;
}

void read_provisioning(const char *path, Provisioning *own, Label *label) {
    Document document = {path, "\n"};
    FILE *file = fopen(path, "r");
    if (!file || !fread(document.text + 1, 1, sizeof document.text - 3, file)) err(2, "%s", path);
    fclose(file);
    read_number(&document, "format_version", 2, 2);
    read_key(&document, "sensor_key", own->sensor_key);
    read_key(&document, "beacon_key", own->beacon_key);
    own->error_bound = read_number(&document, "error_bound", 1e-12, 1e12);
    own->address = read_integer(&document, "address", 0);
    own->interval_seconds = read_integer(&document, "interval_seconds", 1);
    read_rotation(&document, own);
    own->bytes_per_second = read_integer(&document, "bytes_per_second", 1);
    own->overhead = read_integer(&document, "packet_overhead_bytes", 0);
    own->guard_us = read_microseconds(&document, "guard_ms");
    own->delay_us = read_microseconds(&document, "sensor_delay_ms");
    own->jitter_us = read_microseconds(&document, "timestamp_jitter_ms");
    own->max_packet_bytes = read_integer(&document, "max_packet_bytes", 1);
    own->duty_us = (int32_t)lrint(1e6 * read_number(&document, "downlink_duty_cycle", 0, 1));
    if (select_min(own->max_packet_bytes, own->bytes_per_second) > MAX_PACKET_BYTES) {
        errx(2, "%s: max_packet_bytes must be at most %d", path, MAX_PACKET_BYTES);
    }
    const char *sensor_id = find_value(&document, "sensor_id");
    const char *link = find_value(&document, "link");
    sensor_id = terminate_string(&document, sensor_id);
    *label = create_label(own, sensor_id, terminate_string(&document, link));
}
