/* The link settings that a sensor keeps in flash, and how a beacon changes them. */
#ifndef ROKSTAD_SETTINGS_H
#define ROKSTAD_SETTINGS_H

#include "beacon.h"
#include "flash.h"

/* The size of the stored settings. */
#define SETTINGS_BYTES (RATE_BYTES + 36)

typedef enum { ADMISSION_UNKNOWN, ADMISSION_ADMITTED, ADMISSION_DISPLACED } Admission;

typedef struct {
    Rate rate;
    Session session;
    /* `stored_second` is the beacon second of the last write to flash. */
    int64_t acknowledged_until, stored_second;
    uint8_t admission;
} Settings;

/* Mounts `flash`. An erased chip gets the `new_series_id`. Settings of another version are
 * dropped, and the collector sends them again. */
void load_settings(Settings *settings, Flash *flash, uint32_t new_series_id);
/* Writes the SETTINGS_BYTES of the stored form. */
void pack_settings(const Settings *settings, uint8_t *bytes);
/* Applies an own command of a beacon of `settings->session`. */
void apply_command(Settings *settings, const Provisioning *own, const Flash *flash,
                   const Command *command);
/* Admits the sensor if `is_admitted`, and otherwise displaces it. */
void set_admission(Settings *settings, bool is_admitted);

#endif
