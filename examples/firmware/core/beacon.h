/* The beacon parser. It keeps the header, and reads the lists on demand. */
#ifndef ROKSTAD_BEACON_H
#define ROKSTAD_BEACON_H

#include "announcements.h"

/* The size of the MAC, which ends a beacon. */
#define BEACON_MAC_BYTES 4

/* Its readers point into the packet. */
typedef struct {
    int64_t second;
    Session session;
    int32_t size;
    uint8_t copy_count, copy_index;
    bool renews_lease;
    BitReader announcements, grants;
} Beacon;

/* `beacon->second` and `beacon->session` are the values to use unless the packet has its own.
 * Returns false if the packet is not authentic or is malformed. */
bool parse_beacon(const Provisioning *own, const uint8_t *packet, int32_t size, Beacon *beacon);
AnnouncementReader start_announcements(const Provisioning *own, const Beacon *beacon);

#endif
