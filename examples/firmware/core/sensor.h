/* A sensor of docs/reference/protocol.md. It uses no heap, and one `Sensor` holds all its state. */
#ifndef ROKSTAD_SENSOR_H
#define ROKSTAD_SENSOR_H

#include "admission.h"
#include "clock.h"
#include "crossing.h"
#include "schedule.h"
#include "settings.h"

typedef struct {
    const Provisioning *own;
    Flash flash;
    Settings settings;
    Admission admission;
    Clock clock;
    /* The last accepted beacon. It exists if `clock.is_set`. */
    Beacon beacon;
    Crossing crossing;
    DutyCredit credit;
    /* The seconds in which the standing grant is valid. */
    int64_t lease_start, lease_end;
    int32_t biases[4];
    /* Whether the last beacon found the device unknown, so that it takes a claim's cell. */
    bool may_claim;
    /* False while the collector of a new session may not know the standing grant. */
    bool is_cell_known;
    uint8_t downlink[MAX_PACKET_BYTES], uplink[MAX_PACKET_BYTES];
} Sensor;

/* The platform supplies this. It copies `packet`, and starts to transmit it at `local_us`. */
void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size);

/* Both numbers are random. `new_series_id` is not 0, and is used only if the flash is erased. */
void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id, uint32_t nonce);
/* The admission of the newest stream, which any write to the flash may have opened. */
Admission *get_admission(Sensor *sensor);
/* Stores the sample of `second` on the clock `clock_id`. NaN means no sample. `time_error` is the
 * class of the error of a second of link time. */
void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value,
                   uint8_t time_error);
/* Handles a downlink packet that ended at `local_us`, and returns whether it was accepted. */
bool receive_beacon(Sensor *sensor, const uint8_t *packet, int32_t size, int64_t local_us);
/* Transmits the standing packet and the alert of `second`, after its sample and before its beacon.
 * Call it once per second. */
void transmit_ungranted_packets(Sensor *sensor, int64_t second);
/* Transmits the answers to the last beacon's grants in `second`, after its sample and beacon. */
void transmit_answers(Sensor *sensor, int64_t second);

#endif
