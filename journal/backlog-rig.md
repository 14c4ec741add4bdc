# Timing old data, with a delay between brokers

**The problem.** Every published figure came from brokers on loopback, and from small writes. An independent check with its own scripts then found
a dozen slow paths, most of which show only when a round trip costs something or when data has left memory. Nothing in the project could repeat that.

**What was built.** `yardstick/backlog`, on the yardstick's `Cluster` and its way of starting either system.

| Choice | Instead of | Why |
|---|---|---|
| The switch of `cases/wire.c`, on routes between brokers only | netem; a second forwarder | The kernel here has no netem. Packets of 60 KB keep one thread fast enough. |
| A ledger of the CRC-32 acknowledged at each offset | Records that carry their own offset | One-record batches are written without idempotence, for speed, so a retry may shift offsets. A file also lets librdkafka check what Java wrote. |
| A new cluster for each row, size and system | One for all rows | No row inherits another's files or page cache. It costs Kafka a start and 15 s of warming up. |
| Brokers' costs from a read with nothing beside it, and writers' waits from a second read | Subtracting the writers' cost | At the small size the writers cost more than the read. |
| A compaction has ended when the brokers stop reading | Asking | Neither system tells a client. The log is read afterwards, which shows what is left. |

**A wrong guess.** The large records that close the last segment first shared one key. Both systems rightly compacted them, and the check called that a gap,
in Java and in librdkafka. So the check has been seen to fail.

**Since then.** A cluster for each row made the table take hours, so it was never run whole. Related rows now share a cluster, its old data and its warm clients, and each has three runs. These faults of the rig came to light:

| Fault | Now |
|---|---|
| librdkafka rests for a second when its queue is full. That had given Kafka 151 MB a second, where it serves 1,100. | Consumers' rests and long polls are short, for both systems. |
| Live writers shared cores with the consumers, and were only Java's. | They have their own, and one is librdkafka's. |
| The switch gave its packets' memory back to the kernel: 1.0 to 1.2 CPU seconds a GB. | 0.75 |
| A first batch that came too early for Kafka's new leader probably made a write expire. | The rig first asks each leader for its end. |
| With BBR, the test machine's default, a row had to wait out the old round trip after each change. | Routes between brokers use CUBIC, as Linux usually does. |

**Limits.** librdkafka is driven from Python, which bounds a consumer at some hundred MB a second. Kafka's processor time includes its compilers.
TCP's buffers are the kernel's stock ones, which bound one connection at about 100 MB a second over 40 ms.
