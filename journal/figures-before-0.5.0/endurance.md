# Running for a long time

*This page stood in the manual until 0.5.0, and its "now" is an older build. [The manual](../../docs/performance/benchmarks.md) has the present figures.*

    cargo xtask endure 180 --out DIR

runs six brokers on one machine for 180 minutes, and says whether anything grows. It needs root, about two cores and 3 GB of disk.
`DIR/samples.csv` gets a line every half minute, and `lab/scale/endure 0 --out DIR` judges and plots a run that was cut short.
[The journal](../endurance.md) has the reasons for its shape.

## What it does

- **Rounds of `shoal bench`,** each with new topics and producers: 3,000 writes a second for 30 s, and a check of every record. These give the waits.
- **Applications on librdkafka,** without a break. One producer writes for the whole run to two topics, kept by age and by size, and a group
  whose members are replaced reads each record at the offset that was acknowledged. A compacted table whose keys come and go is read back whole
  after each change. Visitors make a topic, fill it, read it in a new group and delete it, and leave the group to expire.
- **A fault of 10 s every two minutes:** a kill, a clean stop, a rack's power cut, a wiped disk, a frozen disk, a stutter, and a pause or a cut of the controller.

A restart would hide a leak, so four of the brokers are never restarted, and memory, open files and threads are of those. Each figure is of the broker that
has most. Two defaults are shortened so that they come into play: a group's offsets expire after a minute, and producers get 500 KB of memory.

A figure is *flat* if the last third of the run is at most a tenth above the second, or a quarter for threads and waits. A steady leak from zero would
show as a half or more, but one that adds less than a tenth to a broker in an hour would pass. A failed write or check ends the run at once.

## Results

**No run of three hours has been made yet.** This one took 85 minutes, on a build before release 0.2.0, on a machine whose load average rose from about 50 to 160 as other work came to it.
Through 39 faults no write failed. The checks covered 18 million records, with 8,695 topics and groups and 18,649 producers that came and went.

| | First third | Second | Last | |
|---|--:|--:|--:|---|
| Memory, MB | 58.0 | 62.5 | 64.0 | flat |
| Open files and sockets | 575.0 | 714.0 | 722.0 | flat |
| Threads | 10.0 | 10.0 | 10.0 | flat |
| Disk, MB | 350.5 | 357.0 | 362.6 | flat |
| Files on disk | 603.7 | 684.0 | 685.6 | flat |
| The metadata log, KB | 1,020.0 | 1,060.0 | 1,072.0 | flat |
| p50 wait without a fault, ms | 10.6 | 34.5 | 32.5 | flat |
| p99 wait without a fault, ms | 38.8 | 110.7 | 130.2 | flat |

![Each figure through the run](scale/endurance.svg)

The waits tripled after the first third, as the machine filled up. A new cluster that was started late in the run had a p50 of 30 ms from its first minute, so we blame the
machine, but only a quiet one can show that. Memory rose by 1.5 MB between the last two thirds, which is less than it varies from one sample to the next. The longest wait was 3.3 s, under
a frozen disk.

A later build ran for 18 minutes, through nine faults, with clean checks. It was judged to grow in memory, files and the metadata log, as any run so short is: they take about half an hour to level off.

## Months, and the limits of counters

The simulator can let time pass in which nothing runs. A tenth of its seeds begin their faults on brokers that have run for 25 to 400 days, most of them just
before their milliseconds outgrow 31 or 32 bits. One script uses a cluster every third day for half a year, with a week's retention. Other seeds start
counters just below their limits.

| Counter | Its limit | At the limit | Tested by |
|---|---|---|---|
| A producer's sequence | 2³¹ records | Wraps to 0, and retries are still recognised | A script, with a failover |
| A producer's epoch | 32,767 | Is the client's choice | Seeds |
| A group's generation or epoch | 2³¹ rebalances | Wraps to 1 | Seeds |
| A fetch session's id and epoch | 2³¹ | Wrap to 1 | Seeds, for the id |
| A partition's version | 2³² changes | Wraps to 0 | Seeds |
| A leader epoch | 2³¹ leaders. A recovery from rolled-back metadata uses 10,000. | **The partition gets no more leaders.** Its records stay on disk. | Seeds start a million below; a test of the controller reaches it |
| The controller's term | 2⁶² | DescribeQuorum shows at most 2³¹ − 1 | Seeds cross 2³¹ |
| The metadata log's index | 2⁶² | | Seeds cross 2³² |
| An offset | 2⁶³ | | A test of compaction crosses 2³³. The simulator's offsets are small. |
| Topics ever made | 2³² | No more can be made | Not tested |
| Producer ids for one user from one run of a broker | At least 2³¹, or 25 days at 1,000 a second | **It gives that user no more until it is restarted** | Not tested |
| Starts of brokers in one cluster | 2³¹ | **Producer ids turn negative.** Nothing handles that. | Not tested |

A broker's incarnation is drawn at random, and does not count.
