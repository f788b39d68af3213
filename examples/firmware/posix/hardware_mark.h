/* The ids of the machine that last used the flash file, which show a clone of a whole disk. */
#ifndef ROKSTAD_HARDWARE_MARK_H
#define ROKSTAD_HARDWARE_MARK_H

#include <stdbool.h>

/* Whether the mark is of another boot, and every id that it and this machine both have differs. */
bool is_other_machine(void);
/* Stores this machine's mark, but keeps its ids that only an earlier process could read. */
void update_hardware_mark(void);

#endif
