#ifndef ROKSTAD_NOR_FILE_H
#define ROKSTAD_NOR_FILE_H

/* Creates or opens the file behind the functions of nor.h and the clock mark, and locks it. */
void open_nor_file(const char *path);

#endif
