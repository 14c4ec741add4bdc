# Keeping a great deal

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

[The target](scale.md) keeps 60 TB, which is 200 GB in the 400 replicas of each broker. We have filled one broker to 30 GB. Anything said of
200 GB or 60 TB is an extrapolation.

    cargo xtask retention DIR

repeats the measurement, and needs about 35 GB in `DIR`. [The program](../../crates/shoal/examples/retention/main.rs) lists its steps,
which can be run one by one.

## What is measured

A lone broker has 400 logs in 16 MB segments, so 30 GB make more segments than 200 GB would at the default size. The first 9 GB are
batches of 1 KB, and the rest batches of 32 KB, which lie in [shared files](../../journal/shared-log.md). Writers send 15,000 records a
second to 400 other logs.

For the restart, the broker is killed under that load shortly before a checkpoint, and its files are dropped from the page cache.
That costs what a power cut does, except that inodes stay cached; what a real one may lose is the business of the fault tests. The time
runs from starting the process until every partition is led.

## Results

One run at each size, of a build before release 0.2.0, on 32 cores and one virtual disk. Compilers and other measurements were held back while a step was timed, but
other programs were not.

| Kept | Goal | 2.0 GB | 10.0 GB | 30.2 GB |
|---|--:|--:|--:|--:|
| Restart | 2 s | 1.05 s | 1.78 s | 1.15 s |
| Memory after it | | 26 MB | 52 MB | 56 MB |
| Peak memory, with writers and a replay | 256 MB | 93 MB | 96 MB | 108 MB |
| Fetch at a random old offset, p50 | | 1.9 ms | 2.7 ms | 3.6 ms |
| The same, p99 | | 5.2 ms | 3.9 ms | 6.3 ms |
| Writers' p99 alone | | 11.9 ms | 13.6 ms | 10.8 ms |
| The same, beside a cold replay | under twice that | 13.7 ms | 14.0 ms | 10.8 ms |
| The replay's speed | | 211 MB/s | 217 MB/s | 159 MB/s |

These runs met every goal, but [a faster replay](../backlog-table.md#reading) slows writers more. The restart does not follow the bytes, though at 10 GB it had little to spare. For 15 times the bytes, peak memory rose by
a sixth. Memory just after the restart doubled between the first two sizes and then stayed; we did not find out why.

A restart does depend on the machine: at load averages of 64 to 500, it takes 1 to 5 s at any of these sizes.

| | |
|---|---|
| Deletion by age, of the older half of the records | 30.2 to 28.1 GB in 1.3 s |
| Deletion by size, to 7.5 GB | 28.1 to 13.4 GB in 4.7 s |

Segments go whole, and `retention.bytes` is the least that is kept. A log may so hold a segment more than it asks for, which here is up
to 6.4 GB in all. Shared files may hold dead room up to a quarter of what is kept.

## At 200 GB

A start reads the checkpoint and the journal since it, and asks each segment its size. Memory holds a small entry for each segment and
shared file, and no index. Neither depends on the bytes, so we expect what was seen at 30 GB. [A rebuild](../backlog-table.md#catching-up) does.
