/* Uplink packets. Each encoder fills `packet`, whose bytes are zeros, and returns the size. */
#ifndef ROKSTAD_UPLINK_H
#define ROKSTAD_UPLINK_H

#include "beacon.h"
#include "flash.h"

/* Starts `TAG(purpose, ...)`. */
void start_tag(Blake2s *hash, const Provisioning *own, const Flash *flash, const char *purpose);

/* A syndrome or a message. `tagged_size` is the value of `size` that the tag covers. */
int32_t encode_block_packet(const Provisioning *own, const Block *block, const Rate *rate,
                            int32_t tagged_size, BitWriter packet);
/* The answer to a grant with a span. */
int32_t encode_granted_block(const Provisioning *own, const Block *block, const Grant *grant,
                             BitWriter packet);
/* Returns 0 if the report does not exist or does not fit. */
int32_t encode_report(const Provisioning *own, Flash *flash, const Beacon *beacon,
                      const Rate *rate, const Terms *terms, BitWriter packet);
/* Returns 0 if the alert does not fit. */
int32_t encode_alert(const Provisioning *own, const Flash *flash, int64_t second, int64_t symbol,
                     int64_t age, BitWriter packet);
uint8_t compute_presence(const Provisioning *own, const Flash *flash, int64_t beacon_second,
                         bool is_admitted);

#endif
