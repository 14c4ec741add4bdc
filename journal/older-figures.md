# Figures of older builds

The manual states each figure once, for the present product. These stood there until 0.2.0, and are kept for what they taught.

## Neighbours

200 producers wrote 20,000 records a second to brokers of two cores each, and no neighbour was to double
their p99. One run at each of two commits, of 8 s for each row:

| Neighbour | p99 at c366795 | Times | Largest broker | p99 at 8d32572 | Times |
|---|---|---|---|---|---|
| None | 13.1 ms | | 89 MB | 14.7 ms | |
| Replays 800 MB again and again, with the page cache dropped each time | 15.9 ms | 1.21 | 110 MB | 33.8 ms | **2.29** |
| Asks each broker for 50 MB a hundred times, and reads nothing | 13.2 ms | 1.00 | 89 MB | 16.9 ms | 1.15 |
| Writes 200,000 records a second to one partition | 16.3 ms | 1.24 | 131 MB | 25.7 ms | 1.75 |
| Writes 50 records of 1 MB a second | 15.6 ms | 1.19 | 118 MB | 23.4 ms | 1.59 |
| Holds 5,000 idle connections to each broker | 23.3 ms | 1.77 | 99 MB | 21.9 ms | 1.49 |
| None, again | 13.1 ms | 0.99 | 103 MB | 13.8 ms | 0.94 |

All now pass. At the earlier commit the replay missed, and gave 1.94 to 2.28 in four more trials. The cause was
[the kernel reading ahead](write-ahead-log.md): with only that stopped, two trials gave 1.58. Idle connections were measured straight after the writer of 1 MB records.
Measured first, in one later run, they cost nothing: 17.7 ms against 17.8.

## Overload

- **Twice the usual p99 is not kept.** The design before the present one had two trials on a busy machine. Beside one-record batches the light
  producers' p99 was 5.8 times their own, or 2.1 times without the flood's first 4 s. Beside 2,000 producers of full batches, who all
  time out, it was 40 times. The present one kept 4 to 8 times beside a heavy load that it could carry, and has not been
  measured beside a real flood. [The journal](scheduler.md#numbers) has every trial.

### Before there was shedding

Other producers write 2,000 records a second throughout, and a flood is offered for 12 s. One run of each, at 8d32572:

| | One-record batches, 1 core | Full batches, 2 cores |
|---|---|---|
| Offered a second | 400,000 | 1,800,000 |
| Acknowledged a second | 111,000 | 854,000 |
| Leaders moved | 0 | 0 |
| The others' p99 by the second, before | 8 to 13 ms | 8 to 9 ms |
| The same, until the flood's producers had emptied their queues | up to 561 ms | up to 134 ms |
| The same, from the next second on | 8 to 12 ms, but 29 in one | 8 to 9 ms |
| Largest broker, before and at most | 11 and 205 MB | 8 and 238 MB |

The brokers pushed back, and memory stopped growing within three seconds. It was not all given back by the end of the run. The script
calls the first run a miss, for that one second of 29 ms, which came seven seconds after the waits had returned to normal.

## Goals against an earlier build

These were missed at `06c5daa`. The goals without such a comparison are in [the manual](figures-before-0.5.0/missed-goals.md).

| | Goal | Measured |
|---|--:|--:|
| `steady`: CPU a message, against `02ccf13` | 0.7 times | About the same, and up to 8% more through a fault |
| [150 brokers with nothing wrong](scale-runs.md#150-brokers-for-ten-minutes): the p99, against `02ccf13` | No worse | 42 against 26 ms, with 53% more CPU |
| [Heavy producers](scheduler.md#three-runs-in-turn) of one-record batches near the capacity: the p99, against `02ccf13` | No worse | 58 to 95 against 36 to 73 ms |
| The scheduler and the judgement of health | Less code than before | No less |

## Stock clients through a loss of power

The longest wait in seconds, without TLS and with it, on a busy machine. Each figure is the worst of six clients in two or three runs.

| Set-up | Client | Busy producer | Quiet | Synchronous | Busy consumer | Quiet | Synchronous | One partition |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| **Routed, with the hook** | Java | 0.8, 0.6 | 0.7, 0.2 | 0.4, 0.5 | 0.4, 0.4 | 0.3, 0.3 | 0.7, 0.5 | 1.2, 0.6 |
|  | librdkafka | 0.9, 0.5 | 1.6, 1.3 | 0.6, 1.0 | 1.1, 0.6 | 1.0, 0.3 | 1.4, 1.2 | 2.7, 1.1 |
|  | franz-go | 0.8, 0.7 | 0.3, 1.0 | 0.6, 0.7 | 1.0, 1.1 | 1.5, 1.0 | 1.2, 2.0 | 2.2, 0.6 |
|  | Sarama | 0.6, 0.4 | 1.3, 0.2 | 0.6, 0.5 | 3.0, 3.0 | 2.7, 2.7 | 3.0, 2.9 | 2.5, 2.4 |
| **One segment** | Java | 0.5, 0.6 | 0.0, 0.4 | 0.6, 0.6 | 0.3, 0.8 | 0.3, 0.6 | 0.4, 1.0 | 0.6, 1.2 |
|  | librdkafka | 1.2, 0.9 | 1.3, 0.9 | 0.5, 0.9 | 0.6, 1.2 | 0.4, 1.4 | 1.2, 1.4 | 1.8, 2.3 |
|  | franz-go | 1.1, 1.1 | 0.8, 1.1 | 1.2, 1.2 | 1.0, 2.3 | 0.4, 1.1 | 0.5, 1.9 | 0.9, 1.2 |
|  | Sarama | 0.4, 0.6 | 0.2, 0.2 | 0.5, 0.6 | 2.8, 2.9 | 2.6, 3.1 | 2.9, 3.2 | 2.4, 2.4 |
| **Behind NAT** | Java | 0.7, 0.4 | 0.1, 0.1 | 0.7, 0.4 | 0.7, 0.4 | 0.4, 0.3 | 0.8, 0.6 | 0.9, 0.5 |
|  | librdkafka | 0.8, 0.5 | 1.1, 0.4 | 0.7, 0.5 | 0.5, 0.8 | 0.8, 0.8 | 1.3, 1.3 | 2.6, 2.6 |
|  | franz-go | 0.7, 0.4 | 1.7, 0.8 | 1.3, 0.7 | 1.8, 0.6 | 0.6, 0.6 | 1.9, 2.2 | 0.6, 1.0 |
|  | Sarama | 0.5, 0.4 | 0.3, 0.1 | 0.5, 0.4 | 3.0, 2.8 | 2.9, 2.9 | 2.9, 3.1 | 2.4, 2.5 |
| **Behind HAProxy** | Java | 0.6, 0.8 | 0.4, 0.4 | 0.6, 0.6 | 0.4, 0.7 | 0.2, 0.5 | 0.6, 1.1 | 0.6, 1.3 |
|  | librdkafka | 1.0, 1.1 | 0.2, 0.5 | 0.7, 1.0 | 1.2, 1.3 | 0.3, 0.9 | 1.3, 1.2 | 2.0, 2.2 |
|  | franz-go | 2.1, 2.0 | 0.9, 1.0 | 0.7, 3.0 | 0.8, 2.1 | 0.3, 0.8 | 1.2, 1.1 | 1.1, 1.1 |
|  | Sarama | 0.6, 0.7 | 0.1, 1.1 | 0.6, 0.7 | 2.9, 3.2 | 2.4, 3.0 | 3.0, 2.9 | 2.4, 2.8 |

Our goal was 3 s, and 5 s behind the proxy. Sarama's consumers miss the first by up to 0.2 s, since they pause for two seconds whenever a leader moves.

**The table leaves out five of the 24 runs,** in which further runs and other work had saturated the cores: the load average was 190 or more, and the producers
that feed the consumers waited 2 s or more. We drew that line after seeing the results. The five were routed with and without TLS, on one segment,
behind NAT with TLS, and behind the proxy. They miss the goal widely:

| Producers, consumers; in seconds | Java | librdkafka | franz-go | Sarama |
|---|--:|--:|--:|--:|
| The five saturated runs | 4.2, 8.1 | 3.0, 4.3 | 4.9, 6.8 | 4.1, 20 |

These tables are older than three changes: shorter polls for Sarama, tickles for the youngest connections, and a proxy that passes a fenced broker's callers on. [The journal](telling-clients.md) has
side-by-side runs of the first and the last, in which Sarama's consumers went from 3.4 to 2.8 s. At a load average of 160 its synchronous consumers still waited 11 to 13 s, which fails all three of CI's runs of this rig.
One run with two members in each group, on as busy a machine, gave Sarama's consumers 8.4 s and the other libraries at most 2.5 s.

In all 24 runs no client threw, every acknowledged record was read back, and every consumer read every record. The idempotent producers, Java's and
franz-go's, wrote nothing twice. Those of librdkafka and Sarama wrote up to 3 records twice in a run, and up to 46 in a saturated one.

## The sizing guide of 0.4.0

Its rules came from runs before 0.2.0, with one deciding thread and no bundles.

These rules come from the runs in [scale.md](figures-before-0.5.0/scale.md) and [earlier ones](scale-runs.md), where nearly every request held one record of 240 bytes. That is
the dearest kind of load: with full batches a message costs far less ([capacity.md](figures-before-0.5.0/capacity.md)). Try your own shape
with `shoal bench` before you buy. Most of those runs were made before release 0.2.0. At the 1.5 million a second
that the example below is sized for, **only producers that batch have had clean runs.**

**Racks.** Use three or more, of the same size. With three, each holds a copy of everything, and when one is lost the
other two lead half as much again.

**Brokers.** Take the largest of these three counts, and round up to a multiple of the racks.

| Limit | Rule | For 1.5 million a second and 60 TB of copies |
|---|---|--:|
| Requests | 5,000 a second a broker took 0.4 of a core on 300 brokers, and 0.45 to 0.75 on nine with Java producers | 300 |
| Disk | Bytes a second × retention × copies, on disks at most two-thirds full | 300, with 300 GB each |
| Partitions | We ran 130 to 200 a broker (400 to 600 copies) at that rate, and [20,000 copies](figures-before-0.5.0/scale.md#one-machine) only under a light load | 200 to 300 |

**Disks.** A lost broker's copies are rebuilt only on disks that they leave at most 85% full. So with fewer than five brokers that can stand in
for each other, two-thirds is too full: see [room for moves](../docs/guides/operations.md#room-for-moves). With three racks, those are the brokers of one rack.

**Many partitions.** Beyond 1,000 replicas a busy broker keeps 16 KB more of new batches in memory for each, up to 256 MB. Its small writes wait in bundles, which hold up to 1 MB for each replica, 4 GB in all,
or a sixteenth of the free space. Allow three times that on the disk: a bundle is freed whole, and the broker reserves the room to empty them.
With 12,000 replicas, plan for at most 150 MB a second: at 300, emptying them fell behind within two minutes. After a crash such a broker served in 1.4 s with 1.5 GB kept, and in 2.2 s with 40 ([one run each](sharing-a-slow-disk.md#on-a-quiet-machine)).

**Disk speed.** A broker writes all its replicas' bytes. Allow 1.6 times that rate, sustained, for batches of 512 bytes or more, and three times for smaller ones and compacted topics. Under heavy load a replay may need one read for each batch.

**With [tiered topics](../docs/guides/tiered-storage.md),** count `local.retention.ms` in place of the retention, add a quarter since segments go whole, and add the longest outage of the store that writes must outlast.
The store holds one copy. By its limits, a broker takes up to 400 MB more memory while it serves replays, 400 MB more while it uploads a backlog, and sends and receives once more each byte that it leads.

**Cores.** Give a broker two. It spends idle ones on shorter waits, so a light load's CPU time overstates what a heavy one needs. One thread can decide everything about the data, and another must be free to answer the failure
detector. A busy broker gives its sockets and then its partitions to more threads, so more cores carry more. Three brokers together
held [these rates](figures-before-0.5.0/capacity.md#the-highest-rate), with no allowance for a failover. Beyond eight cores, add brokers: more have not been measured. Avoid virtual machines that share their cores: a write waits for the slowest of three brokers, so a few
starved machines set the whole cluster's p99. In our full-size runs some lost half a core to their hosts.

**Network.** Count packets, not bytes. A one-record write is a request and a reply, a frame to each follower and its
answer, a fetch and its answer, and TCP's acknowledgements. An overlay network in user space took more CPU than the
brokers did, and was the limit. A longer `linger.ms` saves packets only if a producer then has several records for one
broker, so give each producer few partitions if you can. While writes queue, a broker [sends fewer packets by itself](gathering-under-congestion.md). Where packets are always dear, set `placement.peers` to 8 before making topics, which saved 15% of them on an older build.
A `ping` under
load shows whether the network is the limit. Leave it room: clients that time out connect again, which adds packets.

**Memory.** Under that load and through a rack's loss, the median of 300 brokers peaked at 175 MB, and the largest at 242 MB. On nine it peaked at up to
169 MB, and on an older build at 161 MB with full batches. [Keeping 30 GB](figures-before-0.5.0/retention.md#results) adds little. That includes the
cluster's metadata, which every broker keeps: [scale.md](figures-before-0.5.0/scale.md#one-machine) has the peaks with 200,000 partitions, and with 20,000 copies on a broker.
On an older build and an overloaded machine with 200,000 partitions, the largest broker reached 450 MB. Give a broker 1 GB, or
2 GB if [its clients may be hostile](../docs/limits.md#what-a-user-can-cost), and whatever page
cache your readers of old data should have. Groups that [replay together](../docs/internals/design.md#reads) take up to 240 MB of that gigabyte.

**Producers.** A broker remembers each idempotent producer of each partition that it holds, in about 270 bytes. 4,000 producers of 100
partitions each take 1 MB a broker on 300 brokers, and 16 MB on 20. The limit is 256 MB, and a flood of producer ids that reached it took a
broker to 725 MB in all ([too many producers](../docs/guides/operations.md#too-many-producers)).

**Metadata** is limited to a million partitions and to 64 MB, with all topics' names and settings, users and ACLs.

**Open files.** A producer connects to every broker that leads a partition of its topic, and so does a consumer. 4,000
producers with 100 partitions each make 1,300 connections a broker, and half as many again with a rack down. Clients may
have what the logs, the other brokers, agents and strangers leave, and three-quarters of the limit at most. Of 1,024 that is about 300, so set the hard
limit to 65,536 or more.

**The controller** needs no machine of its own. It needs free cores, as all voters do: [a rack's failover](figures-before-0.5.0/scale.md#one-machine) took several times as long on a machine that had none.

**The largest that we have run** is 1,000 brokers and 200,000 partitions on one machine, and 300 brokers and 40,000
partitions on 100 to 150. With a linger of 100 ms those carried 1.5 million writes a second with no failed write. With one-record batches
the network was saturated. No write failed in the latest run, but [some did in earlier ones](figures-before-0.5.0/scale.md#only-measured-before-release-020), which had more faults. A rack's loss had a p99 under 300 ms only at 300,000 a second. So the counts above rest on the brokers' CPU, not on a clean run.
