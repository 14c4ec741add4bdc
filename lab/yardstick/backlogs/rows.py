"""Every row, at its small size."""

from backlogs import compacting, moving, reading, transacting, writing
from backlogs.session import Row

ROWS = {
    "crowd": Row("16 consumers replay 200 MB of one partition from a slow disk", reading.crowd, 200, slow_reads=True),
    "replay-100": Row("a cold replay of 200 MB: 100 partitions, batches of 900 KB", reading.replay, 200, 100, 900),
    "replay-1000": Row("the same with 1,000 partitions and batches of 20 KB", reading.replay, 200, 1000, 20),
    "behind": Row("a consumer is 200 MB behind, with zones 2 ms apart", reading.behind, 200, ms=2),
    "behind-20": Row("the same with 20 partitions", reading.behind, 200, 20, ms=2),
    "behind-far": Row("one partition, and a follower 40 ms away", reading.behind, 200, ms=2, far_ms=40),
    "in-rack": Row("a consumer that names its rack tails 1,000 records a second", reading.in_rack, 1000, 30, ms=2),
    "rack-fails": Row("its follower fails, under 100 records a second", reading.rack_fails, 100, 3),
    "by-time": Row("a time is looked up in 1,000 partitions of 200 MB", reading.by_time, 200, 1000, 20, ms=2),
    "rebuild": Row("a wiped broker gets 300 MB of one-record batches", moving.rebuild, 300, 12, 0),
    "rebuild-zones": Row("the same with zones 2 ms apart", moving.rebuild, 300, 12, 0, ms=2),
    "rebuild-far": Row("the same 40 ms away", moving.rebuild, 300, 12, 0, ms=2, far_ms=40),
    "rebuild-full": Row("batches of 500 KB, with zones 2 ms apart", moving.rebuild, 300, 12, 500, ms=2),
    "alone": Row("as rebuild, with no writers to slow down for", moving.rebuild_alone, 300, 12, 0),
    "alone-one": Row("the same in one partition", moving.rebuild_alone, 300, 1, 0),
    "alone-zones": Row("as rebuild-full, with no writers", moving.rebuild_alone, 300, 12, 500, ms=2),
    "alone-far": Row("the same 40 ms away", moving.rebuild_alone, 300, 12, 500, ms=2, far_ms=40),
    "away": Row("a follower 40 ms away misses 2 s of 30 MB a second", moving.away, 2, ms=2, far_ms=40),
    "drain": Row("200 replicas of one record leave a broker", moving.drain, 200, brokers=4),
    "leaders": Row("a restarted broker leads its third of 2,000 partitions again", moving.leaders, 2000),
    "compact": Row("a million keys, each written twice, are compacted", compacting.compact, 10**6),
    "compact-mixed": Row("the same with uneven keys, in any order", compacting.compact, 10**6, mixed=True),
    "compact-live": Row("that on three copies, beside writers", compacting.compact_beside_writers, 10**6, mixed=True),
    "owed": Row("a leader that owes a compaction of 300,000 keys is read", compacting.owed, 300_000),
    "erase": Row("three brokers erase a record among 200 MB", compacting.erase, 200),
    "lines": Row("`shoal produce` and kcat write 200,000 lines", writing.lines, 200_000, 6),
    "lines-zones": Row("the same with zones 2 ms apart", writing.lines, 200_000, 6, ms=2),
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
