// Preloaded into every broker of the fault tests. It shifts the wall clock, and it delays the disk calls of
// chosen threads. Its orders are in the file that DISK_SHIM_ORDERS names, which `shim.rs` changes while the
// broker runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { READS = 1, WRITES = 2, SYNCS = 4 };

static volatile struct {
    int64_t clock_shift_s;
    int64_t delay_us;
    int64_t calls;
    char thread[16];  // An empty name stands for every thread.
    atomic_llong calls_delayed;
    int64_t journal_bytes_a_second;
} *orders;

__attribute__((constructor)) static void map_orders(void) {
    int file = open(getenv("DISK_SHIM_ORDERS"), O_RDWR | O_CLOEXEC);
    orders = mmap(NULL, sizeof *orders, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (orders == MAP_FAILED) abort();
    close(file);
}

#define FIND_REAL(name)              \
    static __typeof__(name) *real;   \
    if (!real) real = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND_REAL(clock_gettime);
    int result = real(clock, time);
    int is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    if (orders && is_wall_clock) time->tv_sec += orders->clock_shift_s;
    return result;
}

static int64_t monotonic_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

// The data thread makes quick syncs itself, and then counts as the journal's.
static void name_caller(int file, char thread[16]) {
    prctl(PR_GET_NAME, thread);
    if (strcmp(thread, "data")) return;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/journal-")) strcpy(thread, "journal");
}

// The delay is read again while the call waits, so lifting it also frees the calls that hang.
static void delay(int file, int call) {
    if (!orders || !orders->delay_us || !(orders->calls & call)) return;
    char thread[16] = {0};
    name_caller(file, thread);
    if (orders->thread[0] && strcmp(thread, (const char *)orders->thread)) return;
    orders->calls_delayed++;
    int64_t start = monotonic_us(), left;
    while ((left = orders->delay_us - (monotonic_us() - start)) > 0) usleep(left < 10000 ? left : 10000);
}

// The zeros with which the journal prepares its files are free, or they would take most of the rate.
static void limit_rate(int file, const void *bytes, size_t count) {
    static const char zeros[32];
    int64_t rate = orders ? orders->journal_bytes_a_second : 0;
    if (!rate || count < sizeof zeros || !memcmp(bytes, zeros, sizeof zeros)) return;
    char thread[16] = {0};
    name_caller(file, thread);
    if (!strcmp(thread, "journal")) usleep(count * 1000000 / rate);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t position) {
    FIND_REAL(pread64);
    delay(file, READS);
    return real(file, bytes, count, position);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t position) {
    FIND_REAL(pwrite64);
    delay(file, WRITES);
    limit_rate(file, bytes, count);
    return real(file, bytes, count, position);
}

int fsync(int file) {
    FIND_REAL(fsync);
    delay(file, SYNCS);
    return real(file);
}

int fdatasync(int file) {
    FIND_REAL(fdatasync);
    delay(file, SYNCS);
    return real(file);
}
