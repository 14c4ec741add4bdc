// Preloaded into a client, it strikes just before a request is sent. The file $TRAP holds four numbers: the API keys whose
// requests fail, as bits; those that bring a signal; that signal, which comes once; and how many of those requests pass first.
#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

static atomic_int passed;

ssize_t send(int socket, const void *bytes, size_t size, int flags) {
    const unsigned char *frame = bytes;
    // The client's id follows the size, the key, the version, the number and its own length.
    FILE *file = size >= 19 && !memcmp(frame + 14, "shoal", 5) ? fopen(getenv("TRAP"), "r") : NULL;
    if (file) {
        long long failing = 0, striking = 0;
        int key = frame[4] << 8 | frame[5], bit = key < 63 ? key : 63, signal = 0, spared = 0;
        int is_set = fscanf(file, "%lld %lld %d %d", &failing, &striking, &signal, &spared) == 4;
        fclose(file);
        if (is_set && failing >> bit & 1) return errno = ECONNRESET, -1;
        if (is_set && striking >> bit & 1 && passed++ == spared) raise(signal);
    }
    return sendto(socket, bytes, size, flags, NULL, 0);
}
