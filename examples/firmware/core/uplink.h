/* Uplink packets. Each encoder fills `packet`, whose bytes are zeros, and returns the size. */
#ifndef ROKSTAD_UPLINK_H
#define ROKSTAD_UPLINK_H

#include "flash.h"
#include "grants.h"

/* The state of a sensor that its reports and its presence byte describe. */
typedef struct {
    Flash *flash;
    const Beacon *beacon;
    const Rate *rate;
    bool is_unknown;
} Status;

/* Starts `TAG(purpose, ...)`. */
void start_tag(Blake2s *hash, const Provisioning *own, uint32_t stream_id, const char *purpose);

/* The `size` bytes that state the reading of `second`. */
typedef struct {
    int64_t second;
    const uint8_t *bytes;
    int32_t size;
} Trailer;

/* A syndrome or a message, whose tag covers `trailer` unless that is NULL. `bias` is added to the
 * bit count of an adaptive syndrome. */
int32_t encode_block_packet(const Provisioning *own, const Block *block, const Rate *rate,
                            int32_t bias, const Trailer *trailer, BitWriter packet);
/* The answer to a grant with a block. `counter` is that of the stored rate. Returns 0 if an
 * introduction does not fit. */
int32_t encode_granted_block(const Provisioning *own, Flash *flash, const Grant *grant,
                             int64_t counter, BitWriter packet);
/* Returns 0 if the report or envelope does not exist or does not fit. */
int32_t encode_report(const Provisioning *own, const Status *status, const Grant *grant,
                      BitWriter packet);
/* Returns 0 if the alert does not fit. */
int32_t encode_alert(const Provisioning *own, const Flash *flash, int64_t second, int64_t symbol,
                     int64_t age, BitWriter packet);
/* The restart report for a cell in `second`. Returns 0 if it does not fit. */
int32_t encode_restart(const Provisioning *own, const Flash *flash, int64_t second,
                       BitWriter packet);
uint8_t compute_presence(const Provisioning *own, const Status *status);

#endif
