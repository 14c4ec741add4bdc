"""Every row, at its small size."""

from functools import partial

from backlogs import compacting, moving, reading, transacting, writing
from backlogs.session import Row

# Each of these has one cluster. Neighbours in it that need the same old data share that too.
replay = partial(Row, measure=reading.replay, size=100, cluster="replay")
behind = partial(Row, measure=reading.behind, size=100, ms=2, beside_writers=False, cluster="behind")
alone = partial(Row, measure=moving.rebuild_alone, size=100, partitions=12, batch_kb=0, cluster="rebuild")
rebuild = partial(alone, measure=moving.rebuild)
compact = partial(Row, size=10**6, cluster="compact")
lines = partial(Row, measure=writing.lines, size=200_000, partitions=6, needs_kcat=True, cluster="lines")

ROWS = {
    "crowd": Row("16 consumers replay 200 MB of one log on a slow disk", reading.crowd, 200, preload="slow_reads.c"),
    "replay-100": replay("a cold replay of 100 MB: 100 partitions, batches of 900 KB", partitions=100, batch_kb=900),
    "replay-1000": replay("the same with 1,000 partitions and batches of 20 KB", partitions=1000, batch_kb=20),
    "behind": behind("a consumer is 100 MB behind, with zones 2 ms apart"),
    "behind-far": behind("the same with a follower 40 ms away", far_ms=40),
    "behind-20": behind("20 partitions, and no follower that is far", partitions=20),
    "in-rack": Row("a consumer that names its rack tails 1,000 records a second", reading.in_rack, 1000, 30, ms=2),
    "rack-fails": Row("its follower fails, under 100 records a second", reading.rack_fails, 100, 3),
    "by-time": Row("a time is looked up in 1,000 partitions of 200 MB", reading.by_time, 200, 1000, 20, ms=2),
    "alone": alone("a wiped broker gets 100 MB of one-record batches"),
    "alone-zones": alone("the same with zones 2 ms apart", ms=2),
    "alone-far": alone("the same 40 ms away", ms=2, far_ms=40),
    "rebuild": rebuild("as alone, beside writers"),
    "rebuild-zones": rebuild("the same with zones 2 ms apart", ms=2),
    "rebuild-far": rebuild("the same 40 ms away", ms=2, far_ms=40),
    "alone-one": alone("as alone, in one partition", partitions=1),
    "full": alone("as alone, with batches of 500 KB", batch_kb=500),
    "full-zones": alone("the same with zones 2 ms apart", batch_kb=500, ms=2),
    "full-far": alone("the same 40 ms away", batch_kb=500, ms=2, far_ms=40),
    "rebuild-full": rebuild("as full-zones, beside writers", batch_kb=500, ms=2),
    "away": Row("a follower 40 ms away misses 2 s of 30 MB a second", moving.away, 2, ms=2, far_ms=40),
    "away-busy": Row("the same on busy disks", moving.away, 2, ms=2, far_ms=40, preload="busy_disk.c"),
    "drain": Row("200 replicas of one record leave a broker", moving.drain, 200, brokers=4),
    "leaders": Row("a restarted broker leads its third of 2,000 partitions again", moving.leaders, 2000),
    "compact": compact("a million keys, each written twice, are compacted", compacting.compact),
    "compact-mixed": compact("the same with uneven keys, in any order", compacting.compact, mixed=True),
    "compact-live": compact(
        "300,000 such keys on three copies, beside writers", compacting.compact_beside_writers, size=300_000, mixed=True
    ),
    "owed": compact("a leader that owes a compaction of 300,000 keys is read", compacting.owed, size=300_000),
    "erase": Row("three brokers erase a record among 200 MB", compacting.erase, 200),
    "lines": lines("`shoal produce` and kcat write 200,000 lines"),
    "lines-zones": lines("the same with zones 2 ms apart", ms=2),
    "lone": Row("a producer awaits each of 200 records, with zones 2 ms apart", writing.lone, 200, ms=2),
    "commits": Row("10 s of one producer's transactions over three partitions", transacting.commits, 10, 3),
    "commits-zones": Row("the same with zones 2 ms apart", transacting.commits, 10, 3, ms=2),
    "eager": Row("as commits, with every retry after 1 ms", transacting.commits, 10, 3, backoff_ms=1),
    "eager-zones": Row("the same with zones 2 ms apart", transacting.commits, 10, 3, ms=2, backoff_ms=1),
    "commit-cost": Row("turns of 2 s at full speed, plain and in transactions of 100 ms", transacting.cost, 2, 3),
    "commit-rack": Row(
        "a rack loses power under 12 producers", transacting.rack_fails, 12, 9, brokers=9, floating_ips=True
    ),
}
