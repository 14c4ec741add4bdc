// Preloaded into a broker: notes in the file $SYNCED when each probe's record has reached the disk of broker $SYNCED_BY.
// Only a write that is its own sync counts, as the journal's are. Any other leaves no note, and so excuses nothing.
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const char PROBE[] = "probe:";
static int notes, broker;

__attribute__((constructor)) static void open_notes(void) {
    notes = open(getenv("SYNCED"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
    broker = atoi(getenv("SYNCED_BY"));
}

static void note_probes(const char *next, const char *end) {
    struct timespec now;
    syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);  // The broker's own clock may have been shifted.
    while ((next = memmem(next, end - next, PROBE, strlen(PROBE)))) {
        const char *name = next;
        for (next += strlen(PROBE); next < end && isdigit((unsigned char)*next);) next++;
        if (next < end && *next == ' ')
            dprintf(notes, "{\"what\":\"synced\",\"at\":%ld.%06ld,\"broker\":%d,\"probe\":\"%.*s\"}\n", now.tv_sec,
                    now.tv_nsec / 1000, broker, (int)(next - name), name);
    }
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    static ssize_t (*real)(int, const void *, size_t, off64_t);
    if (!real) real = dlsym(RTLD_NEXT, "pwrite64");
    ssize_t written = real(file, bytes, count, at);
    if (written > 0 && (fcntl(file, F_GETFL) & O_DSYNC)) note_probes(bytes, (const char *)bytes + written);
    return written;
}
