# epoll, not io_uring

**Problem.** A turn of a busy broker makes one `read` and one `write` for each of hundreds of clients. io_uring can
make each lot one call.

**What was built** (commit 14d847c, taken out by 488d2e5). epoll still said which sockets were ready. The turn's
receives went into one submission and its sends into another, none of them allowed to wait. Whatever the ring could
not do (TLS, long replies, errors, a kernel that blocks it) fell through to the ordinary calls. It took 140 lines, one
`unsafe` block, and 1 MB of buffers.

**Measured** with `yardstick/capacity`: three brokers on one core each, 1,000 producers of one-record batches, one
trial of 4 s for each figure.

| Records a second | p99, epoll | p99, io_uring | Cores, epoll | Cores, io_uring |
|---|---|---|---|---|
| 50,000 | 38 ms | 23 ms | 0.82 | 0.76 |
| 59,500 | 39 ms | 36 ms | 0.84 | 0.80 |
| 70,700 | 121 ms | 98 ms | 0.91 | 0.83 |
| 100,000 | 284 ms | 310 ms | 0.97 | 0.93 |

io_uring used 4 to 9% less CPU, and held the same rate. But epoll, measured again a few commits later, took 0.72, 0.79,
0.83 and 0.94 cores, at 25, 36, 69 and 141 ms. So the gain is within the difference between runs.

**Why so little** (reasoning). A send costs about 16 µs here, nearly all of it TCP's own work, which the ring does just
the same. It saves only the entry into the kernel.

**Choice.** epoll alone. The plain path has to stay anyway, and a second one needs a clear win. Multishot receives with
provided buffers, which would replace epoll as well, were not tried.
