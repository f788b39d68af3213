#include "label.h"

#include <string.h>

#include "blake2s.h"
#include "journal.h"

/* Two copies of a sequence number, a label and a checksum. */
#define SLOT_BYTES (2 * (sizeof(Label) + 8))
/* The rest of sector 0 is the platform's. */
#define SLOT_COUNT 64
#define LABEL_JOURNAL {.first_sector = 0, .sector_count = 1, .record_size = sizeof(Label)}

static void hash_fields(uint64_t number, const char *text, uint8_t *digest) {
    static const uint8_t key[KEY_BYTES];
    Blake2s hash;
    start_hash(&hash, key, "label", LABEL_HASH_BYTES);
    hash_integer(&hash, number, 8);
    for (; *text; text++) hash_integer(&hash, (uint8_t)*text, 1);
    finish_hash(&hash, digest);
}

Label create_label(const Provisioning *own, const char *sensor_id, const char *link) {
    Label label;
    uint64_t bound_bits = 0;
    memcpy(&bound_bits, &own->error_bound, sizeof own->error_bound);
    hash_fields(bound_bits, sensor_id, label.sensor_hash);
    hash_fields((uint64_t)own->address, link, label.address_hash);
    return label;
}

LabelMatch compare_label(const Label *label) {
    Journal journal = LABEL_JOURNAL;
    Label stored;
    if (!recover_record(&journal, (uint8_t *)&stored)) return LABEL_ABSENT;
    if (memcmp(stored.sensor_hash, label->sensor_hash, LABEL_HASH_BYTES)) return LABEL_OTHER_SENSOR;
    return memcmp(&stored, label, sizeof stored) ? LABEL_OTHER_ADDRESS : LABEL_EQUAL;
}

bool write_label(const Label *label) {
    Journal journal = LABEL_JOURNAL;
    Label stored;
    recover_record(&journal, (uint8_t *)&stored);
    /* Slot 0 stays unused, since a write to it erases the sector. */
    for (journal.slot = 1; journal.slot < SLOT_COUNT; journal.slot++) {
        if (!is_erased(journal.slot * (uint32_t)SLOT_BYTES, SLOT_BYTES)) continue;
        append_record(&journal, (const uint8_t *)label);
        return true;
    }
    return false;
}
