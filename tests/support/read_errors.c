/* An LD_PRELOAD library that fails reads of the files below FAULT_DIRECTORY with EIO. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* After success_count further reads, failure_count reads fail. */
int success_count, failure_count;

static int inject_error(int descriptor) {
    char name[64], path[4096] = {0};
    snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
    if (!failure_count || readlink(name, path, sizeof path - 1) < 0) return 0;
    if (!strstr(path, getenv("FAULT_DIRECTORY")) || success_count-- > 0) return 0;
    failure_count--;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
    __typeof__(read) *real_read = dlsym(RTLD_NEXT, "read");
    return inject_error(descriptor) ? -1 : real_read(descriptor, buffer, size);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    __typeof__(pread64) *real_pread = dlsym(RTLD_NEXT, "pread64");
    return inject_error(descriptor) ? -1 : real_pread(descriptor, buffer, size, offset);
}
