// The sender's CPU for each way of bringing checked bytes from the page cache to a socket on loopback.
// cc -O2 -march=native -pthread ways_to_a_socket.c -o ways && ./ways /dev/shm/scratch. See journal/replay-copies.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { MB = 1 << 20, FILE_MB = 2048, POOL_MB = 64, BLOCK = 4096, HEADER = 16, PAYLOAD = BLOCK - HEADER, BLOCKS = MB / BLOCK };
// A way's steps, in their order.
enum { ZERO = 1, READ = 2, SCATTER = 4, MAP = 8, SHIFT = 16, CHECK = 32, WRITE = 64, VMSPLICE = 128, SENDFILE = 256 };
static const struct { const char *name; int steps; } WAYS[] = {
    {"zero, read, take headers out, check, write", ZERO | READ | SHIFT | CHECK | WRITE},
    {"read, take headers out, check, write", READ | SHIFT | CHECK | WRITE},
    {"scattered read, check, write", SCATTER | CHECK | WRITE},
    {"read, check, vmsplice", READ | CHECK | VMSPLICE},
    {"read, check, sendfile", READ | CHECK | SENDFILE},
    {"map, check, write", MAP | CHECK | WRITE},
    {"sendfile", SENDFILE},
    {"read", READ}};
static int file, out, tube[2];
static volatile long checksum;

static double cpu(void) {
    struct timespec it;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &it);
    return it.tv_sec + it.tv_nsec / 1e9;
}

static long moved(long bytes) {
    assert(bytes > 0);
    return bytes;
}

// It stands for a checksum that runs at the speed of memory.
static void check(const char *bytes) {
    typedef long Lanes __attribute__((vector_size(64)));
    Lanes sum = {0};
    for (int at = 0; at < MB; at += sizeof sum) sum ^= *(const Lanes *)(bytes + at);
    for (int lane = 0; lane < 8; lane++) checksum ^= sum[lane];
}

static void read_scattered(char *bytes, off_t at) {
    char header[HEADER];
    struct iovec places[2 * BLOCKS];
    for (int block = 0; block < BLOCKS; block++) {
        places[2 * block] = (struct iovec){header, HEADER};
        places[2 * block + 1] = (struct iovec){bytes + block * PAYLOAD, PAYLOAD};
    }
    moved(preadv(file, places, 2 * BLOCKS, at));
}

static void send_megabyte(int steps, char *bytes, off_t at) {
    if (steps & ZERO) memset(bytes, 0, MB);
    if (steps & READ) moved(pread(file, bytes, MB, at));
    if (steps & SCATTER) read_scattered(bytes, at);
    if (steps & MAP) bytes = mmap(0, MB, PROT_READ, MAP_SHARED | MAP_POPULATE, file, at);
    for (int block = 0; steps & SHIFT && block < BLOCKS; block++) memmove(bytes + block * PAYLOAD, bytes + block * BLOCK + HEADER, PAYLOAD);
    if (steps & CHECK) check(bytes);
    for (long done = 0; steps & WRITE && done < MB;) done += moved(write(out, bytes + done, MB - done));
    for (long done = 0; steps & SENDFILE && done < MB;) done += moved(sendfile(out, file, &at, MB - done));
    for (long done = 0; steps & VMSPLICE && done < MB;) {
        long piped = done + moved(vmsplice(tube[1], &(struct iovec){bytes + done, MB - done}, 1, 0));
        while (done < piped) done += moved(splice(tube[0], 0, out, 0, piped - done, 0));
    }
    if (steps & MAP) munmap(bytes, MB);
}

static void *drain(void *listener) {
    static char bytes[MB];
    for (int in = accept(*(int *)listener, 0, 0); read(in, bytes, MB) > 0;) {}
    return 0;
}

int main(int count, char **words) {
    assert(count == 2 && (file = open(words[1], O_RDWR | O_CREAT | O_EXCL, 0600)) >= 0 && unlink(words[1]) == 0);
    char *pool = memset(aligned_alloc(BLOCK, POOL_MB * MB), 1, POOL_MB * MB);
    for (int mb = 0; mb < FILE_MB; mb++) moved(write(file, pool, MB));

    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    pthread_t reader;
    out = socket(AF_INET, SOCK_STREAM, 0);
    assert(!bind(listener, (void *)&address, size) && !listen(listener, 1) && !getsockname(listener, (void *)&address, &size));
    assert(!connect(out, (void *)&address, size) && !pthread_create(&reader, 0, drain, &listener) && !pipe(tube));
    fcntl(tube[0], F_SETPIPE_SZ, MB);

    for (int round = 0; round < 2; round++) {
        for (size_t way = 0; way < sizeof WAYS / sizeof *WAYS; way++) {
            double began = cpu();
            for (long mb = 0; mb < FILE_MB; mb++) send_megabyte(WAYS[way].steps, pool + mb % POOL_MB * MB, mb * MB);
            printf("%-44s %.2f CPU seconds a GB\n", WAYS[way].name, (cpu() - began) * 1e9 / MB / FILE_MB);
        }
    }
}
