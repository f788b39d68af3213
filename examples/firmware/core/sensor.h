/* A sensor of docs/protocol.md. It uses no heap, and one `Sensor` holds all its state. */
#ifndef ROKSTAD_SENSOR_H
#define ROKSTAD_SENSOR_H

#include "clock.h"
#include "crossing.h"
#include "schedule.h"
#include "settings.h"

typedef struct {
    const Provisioning *own;
    Flash flash;
    Settings settings;
    Clock clock;
    /* The last accepted beacon. It exists if `clock.is_set`. */
    Beacon beacon;
    Crossing crossing;
    DutyCredit credit;
    /* The seconds in which the standing grant is valid. */
    int64_t lease_start, lease_end;
    int32_t biases[4];
    /* The second from which downtime is doubted, while `is_downtime_doubted`. */
    int64_t doubted_second;
    bool is_downtime_doubted;
    uint16_t boot_id;
    uint8_t downlink[MAX_PACKET_BYTES], uplink[MAX_PACKET_BYTES];
} Sensor;

/* The platform supplies this. It copies `packet`, and starts to transmit it at `local_us`. */
void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size);

/* Both ids are random. `new_series_id` is not 0, and is used only if the flash is erased. */
void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id, uint16_t boot_id);
/* Withholds the downtime before this boot until the collector shows whether the flash is an older
 * snapshot. Only a platform whose flash can be restored calls this. */
void doubt_downtime(Sensor *sensor);
bool is_withheld(const Sensor *sensor, int64_t start, int64_t end);
/* Stores the sample of `second` on the clock `clock_id`. NaN means no sample. */
void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value);
/* Handles a downlink packet that ended at `local_us`, and returns whether it was accepted. */
bool receive_beacon(Sensor *sensor, const uint8_t *packet, int32_t size, int64_t local_us);
/* Transmits the standing packet and the alert of `second`, after its sample and before its beacon.
 * Call it once per second. */
void transmit_ungranted_packets(Sensor *sensor, int64_t second);
/* Transmits the answers to the last beacon's grants in `second`, after its sample and beacon. */
void transmit_answers(Sensor *sensor, int64_t second);

#endif
