# empty-answer-before-the-end

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of `cfeff3c`.

brod 4.8.0 takes an answer with no error, no records and a later high watermark for a compacted offset, and skips it. Shoal gave that answer whenever it put records off: under a quota
(112 of 20,000 skipped), and after a second of waiting for a disk (11,328 of 333,695).

**The rule.** A partition that brings no batch, although something is or may be at the consumer's offset, tells no high watermark, whatever the reason (`Cursor::is_put_off`). That also covers a leader that
awaits its confirmation. A session's answer leaves the partition out. A throttled answer names no partition, as Kafka's does. Any other says -1. An answer with nothing else to bring now waits 8 s for its disk.

| Option that lost, on reasoning | Why |
|---|---|
| Always leave the partition out | Java discards a full fetch's answer that lacks a partition, Sarama reports an error, and kafka-go wants exactly one. |
| A retriable error | Clients back off and ask for metadata, and some tell the application. |
| A high watermark equal to the offset | librdkafka would report the end of the partition. |
| -1 also when other partitions have filled the response | That is most partitions of a consumer with a backlog, and librdkafka's figure of lag comes from that field. Kafka names them with their high watermarks, so every client that asks for several must bear it. A fetch of one partition cannot be filled by others. |

**Tests.** The cases `empty-answer-under-a-quota` and `empty-answer-from-a-slow-disk` follow brod's rule. They skipped 32 of 5,000 and 21 of 1,000 records before, and none now. Every fetch of one partition in the simulator is held to the rule.

## A replay that seemed to hang

One replay of 800 partitions with brod gave no output in 250 s, and four repeats finished. Nothing of that run was kept, so its cause cannot be proved, but [a fault of brod](#the-hang-traced) gives just that. We imitated it with 800 readers that follow brod's rule, 300 records each, and 8 ms added to each read of a file.
Each figure is from one run of 45 s on a busy machine.

| | Records read, of 240,000 | Empty answers | Readers that got nothing |
|---|--:|--:|--:|
| `cfeff3c` | 35,634 | 29,930 | 0 |
| With this fix | 178,530 | 0 | 0 |

Nothing hung, but the old broker was five times slower. By reading, each skipped offset asks for a new cold read while the last is still queued, so once the queue is a second long it keeps itself long. A moment of slow reads could so have made that replay crawl.

We then ran brod itself, at its commit `1851872`, on 800 partitions of 150 records, with one and three brokers and a restart before every third run. All 24 runs on `cfeff3c` finished, and so did all but one of 24 with this fix, and none skipped a record.
In that one a leader moved while brod was subscribing. `brod:subscribe` returned `not_leader_for_partition`, which it does not retry, and our program waited for that partition until its own time-out. We took that for the program's fault, which was wrong.

## The hang, traced

An independent check ran the same brod on Erlang 29 against three brokers, with a program that repeats a refused `subscribe` every 200 ms. Its checksum library was replaced by a few lines of Erlang.
Seven replays of 800 partitions finished in 5 to 10 s: warm, cold, and through kills. **The eighth gave no output in 100 s.** It had begun shortly before leaders went back to a restarted broker.
Of five more that were timed so, two hung. Each was repeating `subscribe` for one partition, and had been told `not_leader_for_partition` about a hundred times.

**The cause is in `brod_consumer`.** `subscribe` connects to the leader if it has no connection, and asks there for the earliest offset. If that is refused, it returns the error and keeps the connection.
Only a refused fetch drops it, and nothing is fetched without a subscriber. So every further `subscribe` asks the same broker, which rightly says that it does not lead.

**It repeats without a race.** Stop a broker, subscribe and unsubscribe, start the broker, wait until it leads again, and subscribe with `{begin_offset, earliest}`. That fails, also after the client has fetched
fresh metadata, and works at once after `brod_client:stop_consumer` and `brod:start_consumer`.

Kafka's protocol asks for the same refusal, so we changed nothing. We did not run it against Kafka. Shoal meets it sooner after a restart, since leaders go back within seconds.
