// Preloaded into a broker, this makes its disk like one that others keep busy: most writes are quick, and one in four waits 40 ms.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

static void wait_sometimes(void) {
    if (random() % 4 == 0) usleep(40000);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    if (fcntl(file, F_GETFL) & O_DSYNC) wait_sometimes();
    return REAL(pwrite64)(file, bytes, count, at);
}

int sync_file_range(int file, off64_t at, off64_t count, unsigned flags) {
    wait_sometimes();
    return REAL(sync_file_range)(file, at, count, flags);
}

int fdatasync(int file) {
    wait_sometimes();
    return REAL(fdatasync)(file);
}
