// Preloaded in place of harm.c: if the file $HARM.sync holds a pattern, the next sync of a file that matches fails, and removes that file.
// Later syncs succeed, as they do on Linux once the dirty pages have been dropped.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int fails(int file) {
    char name[4096], pattern[256], link[64], path[4096] = {0};
    snprintf(name, sizeof name, "%s.sync", getenv("HARM"));
    FILE *rule = fopen(name, "r");
    if (!rule) return 0;
    int fields = fscanf(rule, "%255s", pattern);
    fclose(rule);
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (fields != 1 || readlink(link, path, sizeof path - 1) < 0 || fnmatch(pattern, path, 0) || unlink(name)) return 0;
    return errno = EIO;
}

#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    return (fcntl(file, F_GETFL) & O_DSYNC) && fails(file) ? -1 : REAL(pwrite64)(file, bytes, count, at);
}

int fsync(int file) { return fails(file) ? -1 : REAL(fsync)(file); }
int fdatasync(int file) { return fails(file) ? -1 : REAL(fdatasync)(file); }
