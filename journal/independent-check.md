# The independent check

The tests and the simulator were written with the code, and share its assumptions; the simulator's producer, above all,
does what we believed that producers do. So [audit/](../lab/audit/README.md) was written from the documents alone, with real
clients, and shares no code with the brokers. Their code was consulted only to explain what it had found. The fourth and longest pass is in
[guarantees.md](../docs/guarantees.md#how-this-is-checked).

Each broker's machine draws the same schedule from a seed and harms only itself. So one program serves for network
namespaces and for real machines, and no orchestrator has to reach a machine through the cut that it has just made.

## The first pass

On a shared machine of 32 cores, with a load average of 120 to 150, and at times 600.

| Brokers | Minutes | Faults | Acknowledged | Found |
|---|---|---|---|---|
| 6 | 4 | 21 | 216,261 | a fault of the check: `retries=0` |
| 3 | 10 | 59 | 506,020 | the same; and the Java producer's last 10 s were missing, since its file was edited during the run |
| 6 | 13 | 65 | 661,089 | nothing |
| 3 | 13 | 78 | 656,523 | **an idempotent producer's records stored twice**, in two episodes |
| 6 | 9 | 59 | 461,863 | nothing, with 125 times as many large records |

Nothing that was acknowledged or read was lost or moved, and the longest wait where 15 s are promised was 5.4 s.

## Stored twice

After a blackout, and after a pause with a power cut, a few of librdkafka's records were in the log twice, in several
partitions at once. Each batch was valid. Its source has the reason: told OUT_OF_ORDER_SEQUENCE_NUMBER for a batch behind
one that failed, it takes a new epoch and renumbers all that is unacknowledged, in every partition, including what was
stored and not yet confirmed. Kafka gives that answer too, so it presumably has the same hole; we did not try.

- **First guess: our own refusals make the gap.** The fix would have softened the answer only on a connection that had just
  been refused. Then a run of nothing but such faults, with the client's debug log, showed otherwise: the missing batch had
  died with *another* broker's connection 15 ms before. The new leader cannot know of that.
- **So every gap is retriable at first** (`api/src/data/gaps.rs`). The client then starts again at its oldest batch. A gap that
  is retried for 10 s is real, as after a forced leader, and gets the final answer. That delay is the price.
- The evidence that it works is thin, since the race is rare. Two such runs of 150 s without the fix had one new epoch each
  and no duplicate; one with it had neither. The failing run's seed was used again in the second pass. The log of the two
  episodes themselves was not kept by the client, so that they had this cause is inference.
- **The fix blunted the simulator**, which took every retriable refusal for harmless. It now fails on either answer to a
  batch in its turn, and catches the planted `retry-to-an-old-leader-is-forgotten` at seed 35, as before.

A client that takes a new epoch for its own reasons, as when a record times out, can still store others twice.

## The second pass

Five runs at `d9bf82f` and `fa270c1`, one of them on virtual machines: 105 minutes, 659 faults and 5.3 million acknowledged
writes, still at 800 a second. Every promise held, and the longest wait was 5.0 s. But in one run the tailing librdkafka consumer
stopped getting records, while two other readers went on, and the audit failed that run for it.

## The consumer that stopped

Its record showed that it lost its partitions one by one after a blackout, each when its leader next changed. So its fetching
threads lived, and whatever follows leaders did not. To see more we ran 60 such consumers, most with debug logs, through 20
minutes of 92 blackouts and 53 wiped disks, and had `gdb` dump any that stalled. **33 did, all in one deadlock inside librdkafka**
(confluent-kafka 2.16.2):

- Its main thread, handling a failed OffsetForLeaderEpoch, holds a partition's lock and wants the client's.
- The thread of a broker that Metadata no longer lists is being retired. It holds the client's lock and wants that partition's.

This is [librdkafka's issue 5476](https://github.com/confluentinc/librdkafka/issues/5476). Kafka too leaves a fenced broker out of
Metadata; we did not try how often it strikes there. The first consumer left no stack, so that it had this cause is inference.

The audit now watches a consumer's statistics, which that main thread sends each second whatever the brokers do. After 10 s
without any it replaces the client, which goes on from the same offsets, and says so. A client that lives and gets no records
still fails the run.

## The third pass, under load

The promises were listed afresh from the documents. Untested were any real load, retention, compaction, damaged bytes, a lone replica's
reads, and fetches from a stale leader. All were added. The heavy load notes streaks of records, not records, and since it cannot
all be kept it is read twice as it goes by. Java's producers could rarely fill a broker's data thread, so a new fault takes most
of a broker's CPU away.

Thirteen runs at `fdabc4f`, as the audit grew, with 3, 6 and 9 brokers, four of them with a virtual machine for each broker: 144
minutes, 900 faults and 608 million records. Nothing was lost, moved or stored twice, and the longest wait was 7.5 s.

Two runs failed `brokers_do_not_die_by_themselves`. In both, a wipe had met a full disk, so a broker was started with no data folder
and not one byte to make it. It said so and exited, until there was room. No document promises otherwise, and we took the check to
be wrong. It now excuses exactly that: exit code 1, at the start, with no folder and no room.

That change and the replacing of deadlocked consumers are in the [list of replaced tests](replaced-tests.md). The check also came to count a backup as a pause,
since it stops the broker while it copies what is now a gigabyte.

## The fourth pass

Four runs of 30 minutes at `c366795`: 698 faults and 690 million records, and all 28 checks held.

The longest wait, 8.0 s, showed a limit that the guarantees had not stated. One replica was stopped, and a second then found a
flipped bit. The third led, but took no write until the first returned, because a damaged copy is not cut while it is one of the
last two in sync. That is deliberate, and keeps promise 4, under which writes wait for a second replica. But the wait has no bound
of its own, and the audit does not count latent damage as harm: **had the first stayed away 8 s longer, the run would have failed**
`writes_resume_within_15_s`. We left the check as it is, and wrote the limit down. Fetching only the damaged range, without cutting
what follows, might remove it; we have not tried.

## The pass after the work on deletion, room and calm

The promises were listed afresh. Those of the five that were there before have the checks that they had, none of which was changed.
These are new since `a6a1108`, and [the audit's page](../lab/audit/README.md#the-promises) has the whole list:

| Promise | Checked? | That the check can fail |
|---|---|---|
| Nothing is deleted by a retention that is no longer in force | Yes | It fails on `a6a1108`. |
| Slowness alone never fails `/readyz` | Yes, for a slow link; not for a slow disk or processor | It fails on `a6a1108`. |
| What was acknowledged stays readable on full disks | Weakly: for 25 s, with no restart, and a wait of 15 s is borne | Only by a planted lie. **It does not find the fault that `a6a1108` had.** |
| A well cluster moves no leader and keeps its copies in sync | For the first twelfth of a run | Only by a planted lie. |
| Nothing is compacted by an old `cleanup.policy`, and no offset expires by an old setting | No | |
| No rebuild, drain, balancing or reassignment takes a disk's last room | No: no run is long enough to rebuild anything | |
| A disk that is mounted under a running broker is left alone | No | |
| The times of probation and hold-down, and the budget | No | |
| The sharing of CPU among users, and the new rules for floating addresses | No | |

Each run was made once, on a shared machine of 32 cores with the disks' images in memory, so its times say little. The load average is the median.

| Commit | Seed | Brokers | Minutes | Load average | Faults | Records | Longest wait | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| `84f7ae4` | 1799111624 | 6 | 12 | 202 | 65 | 35.2 million | 3.6 s | The 28 old checks held. |
| `84f7ae4`, `--lone-every 2` | 1799112782 | 6 | 10 | 63 | 23 | 42.0 million | 4.5 s | 29 held, and 3 had no case. One librdkafka consumer deadlocked and was replaced. |
| **`0f9a7c1`** | 1799113854 | 6 | 15 | 35 | 71 | 94.7 million | 3.5 s | 31 held. A lone replica's reads had no case. |
| `a6a1108`, `--lone-every 1 --flood 4000` | 1799111640 | 6 | 5 | 242 | 6 | 4.2 million | 3.4 s | **Failed:** `/readyz`, 106 times. |
| `a6a1108`, `--lone-every 1` | 1799112055 | 6 | 5.5 | 154 | 6 | 17.8 million | 1.5 s | **Failed:** retention, 65 times, and `/readyz`, 55 times. |
| `a6a1108`, `--lone-every 1` | 1799112783 | 3 | 5 | 50 | 5 | 23.4 million | 1.3 s | **Failed:** `/readyz`, 56 times. |
| `f659e4a`, `--wipe-all --flood 4000` | 1 | 3 | 1 | 52 | 7 | 32,000 | 26.6 s | **Failed, as it must:** 14 checks. |

**Our first fault for retention found nothing.** The first run of `a6a1108` froze a leader for 25 s while retention was lengthened, and no client saw a
record go, presumably because a leader deletes only with its in-sync followers. So the fault now cuts all three replicas off together. Such a
partition went on taking writes, and deleted records that were written 10 s after the longer retention had been acknowledged. The fault bites only if the other
brokers have a majority of the voters. With three brokers it cuts nothing, though it is counted.

`doctor.py` planted a lie for each of the 32 checks in the second run's record, and each was caught. The wiped run showed that the checker
crashed where a whole topic was lost, before it had given its verdicts. That is mended.

## The pass after the work on full disks and lone voters

An independent check listed the promises afresh at `419010f`. None of the 32 earlier checks was changed. These promises are new since `77ebcb7`:

| Promise | Checked? |
|---|---|
| What was acknowledged stays readable on full disks after a restart or a move of the leader. | It is checked weakly, as told below. |
| A shorter retention frees room on full disks. | The check sees that the change is acknowledged and that a log's start moves. It does not see the room. |
| An overdue write gets REQUEST_TIMED_OUT if enough replicas are in sync. | It is checked for writes that waited, but not for a gap in a sequence. |
| A broker on a disk of the only voter waits for those that it knows of. | It is not checked, since no cluster of the audit is founded by one broker. |
| A DeleteRecords spares what a later forced election brings back, and a broker that stalls often stays out longer. | Neither is checked. |

There are two new long faults. Every disk is full for 37 s, and meanwhile the controller's rack crashes or every machine loses power. So an earlier seed now
draws another schedule. A lie was planted for each of the three new checks, and each was caught. The lies for the other checks were not planted again.

The run was made once, with seed 1799134093, six brokers and `--lone-every 3`, and lasted 15 minutes. The disks' images were in memory, and the machine was shared, with a median load average
of 215 on 32 cores. It had 47 faults and 44.2 million acknowledged records. The longest wait where 15 s are promised was 1.7 s. **Of the 35 checks 34 held, and one of the new ones failed.**

**`overdue_writes_time_out` failed in one of its 14 cases.** One of a partition's replicas had stopped, and a second had been killed to have its disk wiped. The leader refused a write after 2.8 s with
NOT_ENOUGH_REPLICAS_AFTER_APPEND, while its Metadata still listed the killed one as in sync. That broker had been fenced as the write arrived, so the leader was alone, and its answer was true, prompt and retriable.
We took the check to be wrong. It now leaves out a replica that the run harmed and that the leader no longer lists among the brokers. This record has no lists of brokers, so in it every harmed replica
is left out. The five cases that remain hold, and the planted lie is still caught. The run was not repeated. The change makes the check weaker for fenced replicas, and [was then checked](replaced-tests.md) by somebody else.
[compatibility.md](../docs/reference/compatibility.md) does not say that a fenced replica is no longer counted.

**The full disks did not stay full.** Each is filled once, to within 0 to 30 MB, and presumably the heavy load's retention then makes room. In the four spells that were checked, three of them after restarts,
3,597 probes were acknowledged and only 48 were refused for want of room or replicas. So the run shows that brokers restart and serve on disks that are nearly full, and says little about disks that refuse every write for long.
After the blackout the check demanded only first records, since writes had been acknowledged just before it. Even so, in all four spells every partition gave its latest offset at least every 1.5 s, and its newest record,
which is asked for less often, at least every 7.7 s.

The run was repeated after the last change to the brokers (`06c5daa`), for 6 minutes with seed 1799136465, at a median load average of 36. It had 22 faults and 36.2 million records, and the longest wait
where 15 s are promised was 5.5 s. No check failed. Four had no case in so short a run: the replacement of dead leaders, a lone replica's reads, stalls of 2 s, and full disks without a restart.

## Faults of the first pass's check

- **librdkafka retries with `retries=0`.** It takes NOT_LEADER_OR_FOLLOWER to mean "not stored", and does not count that
  retry. It does not mean so, here or in Kafka: 23 of the 6,232 probes refused with it in two runs were in the log. The
  rule stayed, and the producer became Java's, which really sends once.
- **librdkafka can acknowledge without an offset**, when a later batch's success implies an earlier one's. The check called
  four such records lost. It now looks them up by name, and they must be there, once and in order.
- **Two checks had next to nothing to look at:** two replicas down at once, and a lone stall of 2 s. The schedule now has
  rounds of each, and every verdict comes with its number of cases.
- A refusal was first allowed 10 s. That became 5 s when the guarantees said so, and the three later runs above met it too.

## That it can fail

`doctor.py` planted one lie for each of the 28 checks in a real record, and each was caught. With all three disks of a cluster
wiped at once, the check reported all 4,399 acknowledged writes lost, and eleven other checks broke too.

## What it is poor at

Faults are aimed at a broker, not at a moment, so a window of microseconds is the simulator's to find. It sees only leaders: a
follower's wrong copy shows once that follower leads. And the heavy load is read for the last time within a minute or two of its
writing; only the light load, 800 records a second, is read again after all the faults.
