// Synced direct writes of one file: handed to a thread, or submitted to io_uring, with epoll waiting for either.
// gcc -O2 submit.c -luring -lpthread; ./a.out FILE BYTES PAUSE_US
#define _GNU_SOURCE
#include <fcntl.h>
#include <liburing.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>
#define N 1500
int fd, ev, size, pause_us; char *buf; sem_t go; volatile long at, done;
double t(int c) { struct timespec s; clock_gettime(c, &s); return s.tv_sec * 1e6 + s.tv_nsec / 1e3; }
int cmp(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }
long sleeps() { struct rusage r; getrusage(RUSAGE_THREAD, &r); return r.ru_nvcsw; }
void *work(void *_) { for (;;) { sem_wait(&go); if (pwrite(fd, buf, size, at) != size) abort(); done = 1; if (!pause_us) eventfd_write(ev, 1); } }
int main(int c, char **v) {
  size = atoi(v[2]), pause_us = atoi(v[3]); buf = aligned_alloc(4096, 16 << 20); memset(buf, 1, 16 << 20);
  fd = open(v[1], O_CREAT | O_WRONLY | O_DIRECT | O_DSYNC, 0600); if (write(fd, buf, 16 << 20) < 0) abort();
  struct io_uring r; if (io_uring_queue_init(8, &r, IORING_SETUP_COOP_TASKRUN)) abort();
  int ep = epoll_create1(0); ev = eventfd(0, 0); struct epoll_event e = {EPOLLIN | EPOLLET};
  epoll_ctl(ep, EPOLL_CTL_ADD, ev, &e); epoll_ctl(ep, EPOLL_CTL_ADD, r.ring_fd, &e);
  pthread_t th; pthread_create(&th, 0, work, 0);
  for (int round = 0; round < 6; round++) {
    static double w[N]; double cpu = t(CLOCK_PROCESS_CPUTIME_ID), longest = 0; int ring = round % 2, slept = 0;
    for (int i = 0; i < N; i++) {
      at = (long)i * size % (15 << 20); done = 0; long s = sleeps(); double a = t(CLOCK_MONOTONIC); struct io_uring_cqe *q;
      if (ring) { io_uring_prep_write(io_uring_get_sqe(&r), fd, buf, size, at); io_uring_submit(&r); } else sem_post(&go);
      double b = t(CLOCK_MONOTONIC); if (sleeps() > s) { slept++; if (b - a > longest) longest = b - a; }
      while (ring ? io_uring_peek_cqe(&r, &q) : !done) pause_us ? usleep(pause_us) : epoll_wait(ep, &e, 1, -1);
      if (ring) { if (q->res != size) abort(); io_uring_cqe_seen(&r, q); }
      w[i] = t(CLOCK_MONOTONIC) - a;
    }
    cpu = t(CLOCK_PROCESS_CPUTIME_ID) - cpu; qsort(w, N, 8, cmp);
    printf("%s median %.0f us, cpu %.1f us, submitter slept %d times, at most %.0f us\n", ring ? "ring  " : "thread", w[N / 2], cpu / N, slept, longest);
  }
  unlink(v[1]);
}
