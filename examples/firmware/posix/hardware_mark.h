/* The ids of the machine that last used the flash file, which show a clone of a whole disk. */
#ifndef ROKSTAD_HARDWARE_MARK_H
#define ROKSTAD_HARDWARE_MARK_H

#include <stdbool.h>

/* Whether the mark and this machine both have ids, and none in common. */
bool is_other_machine(void);
/* Replaces the mark, unless this machine has no id. */
void write_hardware_mark(void);

#endif
