/* A sensor of docs/protocol.md. It uses no heap, and one `Sensor` holds all its state. */
#ifndef ROKSTAD_SENSOR_H
#define ROKSTAD_SENSOR_H

#include "clock.h"
#include "schedule.h"
#include "settings.h"

typedef struct {
    const Provisioning *own;
    Flash flash;
    Settings settings;
    Clock clock;
    /* The last accepted beacon. It exists if `clock.is_set`. */
    Beacon beacon;
    /* The first beacon of the session that was accepted since the boot. */
    int64_t session_second;
    /* The last sample that was beyond a limit, and the last crossing. */
    int64_t beyond_second, crossing_second, crossing_symbol;
    uint8_t downlink[MAX_PACKET_BYTES], uplink[MAX_PACKET_BYTES];
} Sensor;

/* The platform supplies this. It copies `packet`, and starts to transmit it at `local_us`. */
void transmit_packet(int64_t local_us, const uint8_t *packet, int32_t size);

/* `new_series_id` is random and not 0. It is used only if the flash is erased. */
void boot_sensor(Sensor *sensor, const Provisioning *own, uint32_t new_series_id);
/* Stores the sample of `second` on the clock `clock_id`. NaN means no sample. */
void record_sample(Sensor *sensor, uint64_t clock_id, int64_t second, double value);
/* Handles a downlink packet that ended at `local_us`, and returns whether it was accepted. */
bool receive_beacon(Sensor *sensor, const uint8_t *packet, int32_t size, int64_t local_us);
/* Transmits the packets that start within `[start_us, end_us)` of link time. The interval is part
 * of one second, whose sample has been recorded. */
void transmit_due_packets(Sensor *sensor, int64_t start_us, int64_t end_us);

#endif
