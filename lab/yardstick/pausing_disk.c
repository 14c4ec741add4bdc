// Preloaded into a broker, this lets no write or sync of a file end in the first OFF_MS of every OFF_MS + ON_MS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>

static ssize_t after_the_pause(ssize_t result) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    long long left_us = OFF_MS * 1000 - (now.tv_sec * 1000000LL + now.tv_nsec / 1000) % ((OFF_MS + ON_MS) * 1000);
    if (result >= 0 && left_us > 0) usleep(left_us);
    return result;
}

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

ssize_t pwrite64(int file, const void *from, size_t count, off64_t at) { return after_the_pause(REAL(pwrite64)(file, from, count, at)); }

int fdatasync(int file) { return after_the_pause(REAL(fdatasync)(file)); }

int fsync(int file) { return after_the_pause(REAL(fsync)(file)); }
