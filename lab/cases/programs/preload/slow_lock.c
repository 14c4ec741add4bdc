// Makes the thread that librdkafka has for broker 3 pause whenever it has taken a read lock, as a busy machine might.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

int pthread_rwlock_rdlock(pthread_rwlock_t *lock) {
    static int (*real)(pthread_rwlock_t *);
    if (!real) real = dlsym(RTLD_NEXT, "pthread_rwlock_rdlock");
    int result = real(lock);
    char thread[16];
    prctl(PR_GET_NAME, thread);
    if (!strcmp(thread, "rdk:broker3")) usleep(2000);
    return result;
}
