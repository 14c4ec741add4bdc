// Preloaded into a broker, this makes each read of a file wait as on a disk: 1 ms, and 5 ms for each megabyte.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/sendfile.h>
#include <unistd.h>

static ssize_t after_a_wait(ssize_t bytes) {
    if (bytes > 4096) usleep(1000 + bytes / 200);
    return bytes;
}

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

ssize_t pread64(int file, void *into, size_t count, off64_t at) { return after_a_wait(REAL(pread64)(file, into, count, at)); }

ssize_t sendfile64(int to, int file, off64_t *at, size_t count) { return after_a_wait(REAL(sendfile64)(to, file, at, count)); }
