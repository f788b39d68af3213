/* The parser of a beacon's announcements. */
#ifndef ROKSTAD_ANNOUNCEMENTS_H
#define ROKSTAD_ANNOUNCEMENTS_H

#include "link.h"
#include "rate.h"

/* An alert has 12 bits for the address. */
#define MAX_ADDRESS_COUNT 4096
/* An admission names a stream by this many bits of its id. */
#define ADMISSION_BITS 24

/* In the order of their codes. */
typedef enum {
    ANNOUNCEMENT_END, ANNOUNCEMENT_COMMAND, ANNOUNCEMENT_BIAS, ANNOUNCEMENT_ACKNOWLEDGEMENT,
    ANNOUNCEMENT_ALERT_ACKNOWLEDGEMENT, ANNOUNCEMENT_ADMISSION,
    ANNOUNCEMENT_BRANCH_ACKNOWLEDGEMENT,
} AnnouncementKind;

typedef struct {
    int64_t counter, low, high;
    Coding coding;
    StandingGrant standing;
    bool has_limits;
} Command;

/* A field that `kind` does not use is 0. */
typedef struct {
    Command command;
    /* An `until`, or an alert acknowledgement's `second`. NO_SECOND stands for an absent field. */
    int64_t second, since;
    /* An admission has only the low ADMISSION_BITS. */
    uint32_t stream_id;
    int32_t bias;
    uint8_t kind, bias_group;
    /* `is_applicable` is false if its address or its ranges exclude the own address. */
    bool has_address, is_applicable, is_provisional;
} Announcement;

typedef struct {
    BitReader bits;
    int64_t beacon_second;
    int32_t address, address_count;
} AnnouncementReader;

/* Returns false after the last announcement. */
bool read_announcement(AnnouncementReader *reader, Announcement *announcement);

#endif
