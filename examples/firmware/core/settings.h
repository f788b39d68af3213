/* The link settings that a sensor keeps in flash. */
#ifndef ROKSTAD_SETTINGS_H
#define ROKSTAD_SETTINGS_H

#include "flash.h"
#include "rate.h"

/* The size of the stored settings. */
#define SETTINGS_BYTES (RATE_BYTES + 36)

typedef struct {
    Rate rate;
    Session session;
    /* `stored_second` is the beacon second of the last write to flash. */
    int64_t acknowledged_until, stored_second;
} Settings;

/* Settings of radio format 2 are dropped, and the collector sends them again. */
void unpack_settings(Settings *settings, const uint8_t *bytes, size_t size);
/* Writes the SETTINGS_BYTES of the stored form. */
void pack_settings(const Settings *settings, uint8_t *bytes);

#endif
