/* An LD_PRELOAD library that replaces the resolver for three host names, also within libuv. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints,
                struct addrinfo **result) {
    __typeof__(getaddrinfo) *resolve = dlsym(RTLD_NEXT, "getaddrinfo");
    if (!host || (hints && hints->ai_flags & AI_NUMERICHOST))
        return resolve(host, port, hints, result);
    while (strstr(host, "timeout.test")) pause();
    if (!strcmp(host, "single.test")) return resolve("127.0.0.1", port, hints, result);
    if (strcmp(host, "dual.test")) return resolve(host, port, hints, result);
    int error = resolve("127.0.0.2", port, hints, result);
    if (error) return error;
    struct addrinfo *last = *result;
    while (last->ai_next) last = last->ai_next;
    return resolve("127.0.0.1", port, hints, &last->ai_next);
}

int gethostname(char *name, size_t size) {
    strncpy(name, getenv("TEST_HOST_NAME"), size);
    return 0;
}
