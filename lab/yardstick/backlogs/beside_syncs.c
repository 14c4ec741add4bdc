// What a disk alone allows: the waits of three small synced writers beside bulk reads or writes of several sizes and depths.
// cc -O2 -pthread beside_syncs.c -o beside_syncs, and run it in an empty folder of that disk. See journal/sparing-writers.md.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { KB = 1024, MB = KB * KB, BULK_MB = 4096, WRITERS = 3, MOST_WAITS = 1 << 20 };
// A kind is 'r' or 'w', and in upper case it goes past the page cache.
struct load { char kind; int kb, threads, pause_us; };
static const struct load LOADS[] = {
    {'r', 0, 0, 0}, {'r', 1024, 12, 0}, {'r', 1024, 3, 0}, {'r', 1024, 1, 0}, {'r', 256, 3, 0}, {'r', 256, 1, 0}, {'r', 64, 3, 0},
    {'R', 1024, 12, 0}, {'R', 1024, 3, 0}, {'R', 1024, 1, 0}, {'R', 256, 3, 0}, {'R', 256, 1, 0}, {'R', 64, 3, 0}, {'R', 1024, 1, 5000},
    {'r', 0, 0, 0}, {'W', 1024, 8, 0}, {'W', 1024, 1, 0}, {'W', 256, 2, 0}, {'W', 256, 1, 0}, {'W', 1024, 1, 5000}, {'W', 256, 1, 1000}};
static struct load load;
static atomic_long bytes, count;
static atomic_int running;
static double waits[MOST_WAITS];

static double now(void) {
    struct timespec it;
    clock_gettime(CLOCK_MONOTONIC, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

static char *noise(void) {
    unsigned *block = aligned_alloc(4 * KB, MB);
    for (unsigned n = 0; n < MB / 4; n++) block[n] = n * 2654435761u;
    return (char *)block;
}

static int filled(const char *name, int mb) {
    int file = open(name, O_CREAT | O_RDWR | O_DIRECT, 0600);
    char *block = noise();
    for (int n = 0; n < mb; n++) assert(write(file, block, MB) == MB);
    fsync(file);
    return file;
}

static void *write_small(void *file) {
    char *block = noise();
    for (long n = 0; running; n++, usleep(500)) {
        double began = now();
        assert(pwrite(*(int *)file, block, 4 * KB, n % 4096 * 4 * KB) == 4 * KB && !fdatasync(*(int *)file));
        waits[count++] = now() - began;
    }
    return NULL;
}

static void *move_bulk(void *unused) {
    int file = open("bulk", O_RDWR | (load.kind < 'a' ? O_DIRECT : 0)), size = load.kb * KB;
    char *block = noise();
    posix_fadvise(file, 0, 0, POSIX_FADV_RANDOM);
    while (running) {
        long at = atomic_fetch_add(&bytes, size) % ((long)BULK_MB * MB);
        assert((load.kind == 'W' ? pwrite(file, block, size, at) : pread(file, block, size, at)) == size);
        if (load.pause_us) usleep(load.pause_us);
    }
    return unused;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(void) {
    int bulk = filled("bulk", BULK_MB), small[WRITERS] = {filled("a", 16), filled("b", 16), filled("c", 16)};
    puts("kind KB threads pause_us: MB/s, CPU s a GB, p50 and p99 in ms");
    for (unsigned turn = 0; turn < sizeof LOADS / sizeof *LOADS; turn++) {
        pthread_t threads[32];
        posix_fadvise(bulk, 0, 0, POSIX_FADV_DONTNEED);
        load = LOADS[turn], bytes = count = 0, running = 1;
        double began = now(), cpu = clock();
        for (int n = 0; n < WRITERS + load.threads; n++) pthread_create(&threads[n], NULL, n < WRITERS ? write_small : move_bulk, &small[n % WRITERS]);
        usleep(1200000);
        running = 0;
        for (int n = 0; n < WRITERS + load.threads; n++) pthread_join(threads[n], NULL);
        qsort(waits, count, sizeof *waits, ascending);
        printf("%c %d %d %d: %.0f %.2f %.2f %.2f\n", load.kind, load.kb, load.threads, load.pause_us, bytes / 1e6 / (now() - began),
               bytes ? (clock() - cpu) * 1e3 / bytes : 0, waits[count / 2] * 1e3, waits[count * 99 / 100] * 1e3);
    }
}
