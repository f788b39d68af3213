#ifndef ROKSTAD_PROVISIONING_FILE_H
#define ROKSTAD_PROVISIONING_FILE_H

#include "label.h"

/* Reads a sensor's file as `rokstad provision` wrote it. Any error ends the process. */
void read_provisioning(const char *path, Provisioning *own, Label *label);

#endif
