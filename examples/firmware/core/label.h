/* The installation that a flash belongs to. Its samples are wrong under any other. */
#ifndef ROKSTAD_LABEL_H
#define ROKSTAD_LABEL_H

#include "link.h"

/* The size of each hash of a label. */
#define LABEL_HASH_BYTES 8

typedef struct {
    /* Of the sensor id and the error bound, and of the link and the address. */
    uint8_t sensor_hash[LABEL_HASH_BYTES], address_hash[LABEL_HASH_BYTES];
} Label;

typedef enum { LABEL_ABSENT, LABEL_EQUAL, LABEL_OTHER_ADDRESS, LABEL_OTHER_SENSOR } LabelMatch;

/* The keys are not part of a label, so a flash stays valid when they are rotated. */
Label create_label(const Provisioning *own, const char *sensor_id, const char *link);
/* Compares `label` with that of the flash. A new flash has none, nor has one of release 0.2.0. */
LabelMatch compare_label(const Label *label);
/* Replaces the flash's label atomically. Returns false if all its slots are used. */
bool write_label(const Label *label);

#endif
