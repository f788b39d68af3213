/* The link settings that a sensor keeps in flash, and how a beacon changes them. */
#ifndef ROKSTAD_SETTINGS_H
#define ROKSTAD_SETTINGS_H

#include "beacon.h"
#include "flash.h"

typedef enum { ADMISSION_UNKNOWN, ADMISSION_ADMITTED, ADMISSION_DISPLACED } Admission;

/* Its bytes are stored as they are, so only the same build can read them. */
typedef struct {
    Rate rate;
    Session session;
    int64_t limits[2], acknowledged_until, beacon_second;
    bool has_limit[2];
    uint8_t admission;
} Settings;

/* Mounts `flash`. An erased chip gets the `new_series_id`. */
void load_settings(Settings *settings, Flash *flash, uint32_t new_series_id);
/* Steps 5 to 9 of accepting a beacon. */
void update_settings(Settings *settings, const Provisioning *own, Flash *flash,
                     const Beacon *beacon);

#endif
