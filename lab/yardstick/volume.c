// Preloaded into a broker, this notes each call on its files in $VOLUME_TRACE/PID, which `file-calls` sums up.
// With VOLUME="MB/s operations/s sync_us" the calls also wait their turn at a modelled device. Keep the files in memory then.
// The page cache takes a plain write at once, and the device gets it when it is written back or synced. Only reads of the WAL's
// files cost anything, since those are written past the cache.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { LARGEST_OPERATION = 256 << 10, BLOCK = 4096, INODES = 1 << 22 };
static const char *const KINDS[] = {"/journal-shared-", "/journal-", "/bundle-", "/checkpoint", ".log", ".index"};

static int trace = -1;
static double mb_s, operations_s, sync_us;
static int64_t free_at, dirty[INODES];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    char path[4096];
    if (getenv("VOLUME")) sscanf(getenv("VOLUME"), "%lf %lf %lf", &mb_s, &operations_s, &sync_us);
    if (!getenv("VOLUME_TRACE")) return;
    snprintf(path, sizeof path, "%s/%d", getenv("VOLUME_TRACE"), getpid());
    trace = open(path, O_CREAT | O_WRONLY | O_APPEND | O_CLOEXEC, 0600);
}

static int64_t now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec * 1000000000LL + it.tv_nsec;
}

static int kind_of(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int kind = 0, kinds = sizeof KINDS / sizeof *KINDS;
    if (readlink(link, path, sizeof path - 1) <= 0 || !strrchr(path, '/')) return kinds;
    while (kind < kinds && !strstr(strrchr(path, '/'), KINDS[kind])) kind++;
    return kind;
}

static int64_t *dirty_bytes(int file) {
    struct stat found;
    fstat(file, &found);
    return &dirty[found.st_ino % INODES];
}

static void use_device(int64_t bytes, char call) {
    int syncs = call == 's' || call == 'd';
    int64_t rounded = (bytes + BLOCK - 1) / BLOCK * BLOCK, operations = (bytes + LARGEST_OPERATION - 1) / LARGEST_OPERATION;
    double by_bytes = rounded * 1e3 / mb_s, by_operations = (operations ? operations : syncs) * 1e9 / operations_s;
    pthread_mutex_lock(&lock);
    int64_t from = now();
    free_at = (free_at > from ? free_at : from) + (by_bytes > by_operations ? by_bytes : by_operations);
    int64_t until = free_at + syncs * sync_us * 1000;
    pthread_mutex_unlock(&lock);
    struct timespec at = {until / 1000000000, until % 1000000000};
    while (call != 'a' && (bytes || syncs) && clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &at, 0) == EINTR) {}
}

// The calls are `w` for a write, `d` for one that is synced, `b` for writing back, `a` for beginning that, `s` for a sync and `r` for a read.
static ssize_t ended(int64_t began, int file, char call, ssize_t result) {
    if (result < 0) return result;
    int kind = kind_of(file);
    if (mb_s && call == 'w') __atomic_fetch_add(dirty_bytes(file), result, __ATOMIC_RELAXED);
    if (mb_s && strchr("abs", call)) use_device(__atomic_exchange_n(dirty_bytes(file), 0, __ATOMIC_RELAXED), call);
    if (mb_s && (call == 'd' || (call == 'r' && kind < 2))) use_device(result, call);
    int64_t note[] = {began, now() - began, result, call << 8 | kind};
    if (trace >= 0 && write(trace, note, sizeof note) < 0) abort();
    return result;
}

#define NOTED(name, call, ...)                 \
    static __typeof__(name) *real;             \
    if (!real) real = dlsym(RTLD_NEXT, #name); \
    int64_t began = now();                     \
    return ended(began, file, call, real(file, ##__VA_ARGS__))

ssize_t pwrite64(int file, const void *from, size_t count, off64_t at) { NOTED(pwrite64, fcntl(file, F_GETFL) & O_DSYNC ? 'd' : 'w', from, count, at); }

ssize_t pread64(int file, void *into, size_t count, off64_t at) { NOTED(pread64, 'r', into, count, at); }

int sync_file_range(int file, off64_t at, off64_t count, unsigned flags) { NOTED(sync_file_range, flags & SYNC_FILE_RANGE_WAIT_AFTER ? 'b' : 'a', at, count, flags); }

int fdatasync(int file) { NOTED(fdatasync, 's'); }

int fsync(int file) { NOTED(fsync, 's'); }
