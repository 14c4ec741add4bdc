# Partitions sharded over cores, built and measured

**This is not in the tree.** There is no `--shards` flag, and the source files named below do not exist. [Socket threads](overlapping-sockets.md)
were chosen instead, for the reasons under [Verdict](#verdict). The code is kept in the history, at `d9ff65d`, and this entry describes it as it was there.

## The problem

A broker used 1.8 cores however many it had. [Earlier](many-cores.md) we had measured sharding only by a stand-in, one broker on
each core, which paid nothing for passing requests between cores. This time we built it, beside a rival in which socket threads
overlap one deciding thread.

## The design

`shoal broker --shards N` runs N whole data planes on N threads, behind one broker id, one client port and one control thread.
Each has its own replicas, store, write-ahead log, folder and replication links. They are the same state machines as before, and
share no state: a poll's output includes at most one bundle of messages for each other shard.

- **A partition's shard** follows from its id and N (`base/src/shard.rs`). It is not the remainder, because leaders are dealt round
  the brokers: with three brokers and six shards, one topic's leaders would use two shards of each broker. Internal topics stay on the first.
- **Connections** are dealt to the shards in turn. That shard, the connection's home, reads, parses, checks rights, and replies.
- **Produce** sends each checked batch to its owner, and gets the outcome back. The queues keep a producer's order.
- **Fetch** keeps its session at home, and each cursor reads through a proxy on the owner (`api/src/data/fetch/remote.rs`).
  A response waits for the owners' first answers, and its room is shared out beforehand, or the home's own partitions would starve the rest.
- **ListOffsets, OffsetForLeaderEpoch, DeleteRecords and DescribeLogDirs** visit the shards in turn. **Groups, metadata and
  administration** go whole to the first shard (`api/src/shards.rs`).
- **The control plane** sees one data plane, as ill as its worst shard (`node/src/shards.rs`). Losing one shard's folder counts as
  a change of disk.
- **Limits** on memory and connections are divided among the shards, and one congested disk holds back all producers.

| Question | What we chose | The alternative |
|---|---|---|
| Brokers with different counts | Not allowed. Shard k talks only to shard k, and a link that names another count is refused. | A link for each pair of shards that share a partition. That is up to N + M - 1 links to a peer, each with its own packets. |
| A restart on other cores | The count belongs to the folder, and another is refused. Any number of cores can run it. | Moving logs between write-ahead logs, which needs a checkpoint of every quiet log, and a way to survive a crash in the middle. |
| Several disks | Each shard's folder can be a mount of its own. We did not try that. One full or failed disk takes the whole broker with it. | Placement and fencing by disk, which sharding does not make cheaper. |
| A light load | The default is one shard. Shards pace themselves by the whole broker's traffic, as estimated from their own share. | One write-ahead log and one link for all shards, which puts a shared queue and two more hand-overs on every write. |

## Figures

They come from `yardstick/planes`: three brokers on a quiet machine of 32 cores with one disk, in three sittings. Each trial lasted
**only 4 s**, after 2 s of warm-up. Every record was checked, and no trial broke a promise. [planes.csv](figures-before-0.5.0/benchmarks/planes.csv) has them all.

The crew is 02ccf13. The socket threads are as first built, with short turns and prefetching. The shards are 76cc035 in the first
sitting. They have the same prefetching in the second (ecf12c6), and the same short turns as well in the third (fcaab92). There is one shard for each core.

**One-record writes**, in thousands a second. In brackets is the p99 in ms of each trial, and bold is the highest rate at which most
trials held 50 ms. The shards' column is the third sitting.

| Cores | The crew | Socket threads | Shards |
|--:|---|---|---|
| 1 | **67** (25), 80 (59) | 67 (52), 80 (67), 95 (56) | **80** (26), 95 (52) |
| 2 | 113 (59), **135** (35), 160 (77) | **190** (33), 226 (58) | 190 (52), 226 (69) |
| 4 | **160** (33, 35, 29), 190 (79, 39) | **270** (43, 39, 43, 48), 320 (64, 42, 62, 52) | 320 (52, 37, 34), **380** (48, 38, 31) |
| 6 | **190** (45), 226 (89) | **320** (56, 30, 39, 43), 380 (69) | 450 (69, 60, 63), **520** (46, 32, 33) |

- On one core the two rivals run nearly the same code, so that row shows how little one trial says.
- Six shards missed at 450,000 three times, and then held 520,000 three times. The lower rate was each cluster's first trial, in which the
  disk took 1,150 MB a second, which is about all that it can. First trials write more in every column. We take that to be the write-ahead
  logs growing, and have not shown it. With the data in memory, 500,000 had a p99 of 23 ms.
- Before turns were short, four shards held 300,000 (35) and missed 320,000 (50.2) and 380,000 (68, 60). Two held 190,000 (49.5).
- We did not try four shards above 380,000, where they use 3.8 cores, nor six above 520,000.
- At their limits on four cores, all three take 27 to 31 µs a message. Shards are not cheaper. They use cores that the others leave idle:
  the socket threads never had more than 2.8 busy.

**A light load**: 15,000 a second from 120 producers to 400 partitions, which is about what each broker has in `steady`. Packets and
disk writes are those of the whole machine. Disk writes stand in for syncs, which we did not count apart.

| | Trials | CPU a message, µs | Packets | Disk writes | p99, ms | Read p99, ms | Memory, MB | Idle, with no topics |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The crew | 2 | 63 to 75 | 2.4 | 0.27 | 14.5 to 14.6 | 19 to 20 | 41 | |
| Socket threads | 4 | 68 to 74 | 2.4 | 0.27 | 13.6 to 15.3 | 19 to 20 | 42 | |
| 1 shard | 1 | 78 | 2.4 | 0.27 | 18.4 | 22 | 42 | 1.8 MB |
| 2 shards | 1 | 93 | 2.5 | 0.51 | 15.0 | 24 | 42 | 2.1 MB |
| 4 shards | 4 | 129 to 145 | 2.9 | 0.97 | 14.3 to 14.6 | 24 | 45 | 2.7 MB |
| 6 shards | 1 | 179 | 3.3 | 1.40 | 14.3 | 25 | 48 | 3.3 MB |

**Others**, on four cores, one trial each. We did not run `steady` or `firehose` themselves, nor time a failover.

| | One deciding thread | Four shards |
|---|---|---|
| Full batches at 900,000, beside the crew | p99 37 ms, 0.65 cores | 19 ms, 1.50 cores |
| Full batches at 1,060,000, beside the socket threads | p99 40 ms, 0.85 cores | 18 ms, 1.55 cores |
| A lone producer of 100 writes a second, beside the crew | median 2.1 ms, p99 3.3 | 2.1 ms, 3.0 |

## Verdict

Shards have the higher ceiling: 1.4 times the socket threads' on four cores, and 1.6 times on six. On two they gain nothing. They also
halve the p99 of full batches.

But every shard has its own beat, syncs and packets to each peer. So four of them double the CPU of a lightly loaded broker, make 3.6 times
the disk writes, and add 5 ms to a reader's wait. Most brokers are lightly loaded most of the time. And the count cannot follow the load: it
is chosen once, for a whole cluster and for the life of its data, whereas socket threads come and go by themselves.

**So the socket threads are the better overall.** They hold 190,000 on two cores, which is what shards hold for each pair of cores. Two
brokers on a machine of four cores should therefore match four shards, and brokers can be added later. We have not measured that.

Sharding is worth another look if one broker must carry more than about 100,000 one-record writes a second as their leader. It should then
come with one link to each peer and one write-ahead log to each disk, so that a light load pays for neither more than once.

## Wrong guesses

- **That passing requests between cores would be the price**, as we had held against the stand-in. At saturation we cannot find it in the CPU a message,
  and a lone producer does not notice it. The price is the one that the stand-in had already shown: less is gathered for each sync and packet.
- **That the control plane need not know.** It nearly need not. But each thing that the metadata keeps once for a broker, such as its echo,
  its disk and its set-aside files, needs a rule of its own. Sharing the echo would have let a deposed leader believe that it still led.

## What is not built

With four shards, 40 of the tests on real processes pass, among them those with Java, librdkafka, franz-go, sarama, kafkajs, Kafka
Streams, Kafka's tools, TLS and SASL. So do six of the fault tests: a killed broker, racks and everything losing power, a leader that is
cut off, and two with groups. Those six and four of the 40 were run again once turns were short. The others were not run, and no test sets
`--shards` by itself. The gaps below were found by reading.

- **The simulator and the fuzzers run one shard.** Nothing in the design prevents more: a machine would have N data planes and disks, and
  their messages would be events. But the checks look into one store for each broker.
- **Changing the count.** It takes a new cluster. A broker with the wrong count registers, and is given replicas that it can never copy.
- **Confirming a leader through the metadata log** is off with several shards, because a broker has one echo and each shard counts its own
  rounds. While an in-sync follower is down, ListOffsets fails instead.
- **Only the first shard** reports files that it has set aside, has its folder checked for another broker's logs, gives the dashboard its
  traffic by the second, and decides whether the broker is cut off for the purpose of metadata. A refusal that crosses shards names the leader
  in the metadata, and not a newer one that the owner has heard of from a peer.
- **Bounds.** Records that an owner has sent to a session are not counted against the memory for fetches, nor are proxies. Work done for
  another shard is on nobody's account. Each shard has the whole limit on sessions, and half of that on half-sent requests.
- **Balance within a broker.** One busy connection or one busy partition still has one core, and the first shard has all groups.
- Metrics for each shard, and the documents.
