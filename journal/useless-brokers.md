# Brokers that are up and useless

## The problem

A broker told the witnesses the age of one thing on its data disk: the write-ahead log's job in flight. It was fenced when that
reached 3 s. Two faults on real processes showed how little this covers. With its segment writes hung, a leader filled its memory
and then stopped reading from producers. With each write of its write-ahead log taking 2.5 s, no job ever reached 3 s. In both it
kept its partitions for as long as the fault lasted, and `shoal status` named no culprit. Hung reads were the same, and so was a
leader that got gossip but no metadata.

## The rule

Every kind of work that a client waits for has an allowance for one job (`crates/base/src/stall.rs`). A stall lasts from the start
of the first late job until a job ends in time. It is serious once one job is 3 s old, or the stall is 5 s old. Nothing asks why a
job is late.

These other measures were only reasoned about:

- **The wait of clients' writes,** which is the outcome itself. But a leader cannot tell its own fault from a follower's by it, an
  idle or relieved broker has no writes to judge, and it misses reads.
- **A leaky bucket of late time.** Stalls of 2 s with gaps of half a second must move nothing, so it would have to drain at least
  four times as fast as it fills. That differs little from starting afresh at each prompt job, and is harder to explain.
- **A comparison with peers.** That is right for a broker that is tens of milliseconds slower than the rest, and was later added as a
  second source of the same demotion ([slow brokers](slow-brokers.md)). A broker that does nothing needs no comparison.

A relieved broker has no work and so looks well. It therefore probes whatever was late until a probe is prompt: one entry in the
write-ahead log, a read of the next segment, one block in a scratch file, or its metadata disk's identity file.

## Demotion, and not a fence

A fence was the obvious answer, and we did not take it. A broker whose reads hang still stores writes, so fencing it while a rack is
down would turn a small fault into an outage. A fenced broker that holds an only copy serves nothing. And a guard that refuses the
fence for the sake of one partition leaves all the others with a useless leader.

So there is a new duty, `Demoted`, which works like a full disk's: the broker stays live, and each partition does without it if it
can. A leader takes it back into the in-sync set if it is needed and prompt. Hung disks, which used to be fenced, go this way too.
Only a broker that answers nobody is still fenced. There is no new safety rule, because the controller makes no change here that it
did not already make for a dead broker or a full one. For that reason the models were not extended.

**Calm** comes from a rule that the witnesses already had, that one who could not have seen does not accuse. A witness whose own work
is late holds nobody's late work against them, and a verdict takes a majority. We preferred that to a bound on the share of brokers
that may be out, which would demote whoever is first in a common overload, and then break the 15 s for the next real fault.

**Flapping** is held off in two steps. The return to the in-sync sets takes 2 to 8 s of good health. It cannot take much longer,
since the broker may be some partition's only healthy replica by then. Leadership comes back after 4 s, and four times as much after
each relapse.

## Numbers

Seconds from the fault to the demotion of a leader under load, in the simulator:

| Fault | Seconds |
|---|--:|
| The write-ahead log hangs, or takes 4 s | 3.3 |
| It takes 2.5 s, or 0.7 s | 5.1 |
| Segment writes hang (writes go on for the first half) | 8.0 |
| Reads hang | 4.0 |
| Reads take 2.5 s | 5.1 |

Six real brokers on one busy machine were overloaded for 40 s, once in each way, with their data in memory:

| Overload | Build | Acknowledged a second | p99 | Demoted or fenced | Elections |
|---|---|--:|--:|--:|--:|
| Each disk write delayed by 200 ms, 15,000 records of 1.4 KB a second | before | 5,270 | 31 s | 0 | 0 |
| The same | first draft | 6,472 | 30 s | 0 | 5 |
| The same | as built | 5,389 | 36 s | 0 | 0 |
| All on one core, 100,000 single records a second | first draft | 88,541 | 22 s | 0 | 0 |

The first row is a release build and the others are not. No write failed in any. One thing did change: a broker that has held
producers back for 2 s now refuses their writes with a retriable error, where it used to leave them in their sockets without end.
The third run had 346,000 such retries of records.

## What went wrong

- **Any stall of a second made the controller step aside,** as a stall of its write-ahead log used to. In the overload above the
  office changed hands five times, though a controller does not use the data disk. Now only its metadata disk and its data thread do
  that, and otherwise the witnesses replace it when they have the evidence to demote it.
- **A healthy leader resigned in favour of a demoted follower,** whose hung disk was why it reached no second replica. While hung
  disks were fenced that could not happen. One seed in 20,000 found it.
- **The record kept the first cause.** A broker demoted for hung segment writes later filled its memory and refused writes, while
  status said that every partition takes them. A fault test found it, on a busy machine. A graver cause now replaces the first.
- **A demotion hid a full disk.** A broker demoted for its reads passes for one that stores writes, and could not be recorded as full. So it
  refused writes that status said it took. A full disk now counts as the graver cause.
- **A demoted follower that had been needed for a moment stayed in the in-sync set,** because only the controller ever dropped one
  that was prompt. Its leader now drops it as soon as the others are enough. Fault tests found this on a machine with a load average of 120.
- **Crawling segment writes went unnoticed under a light load,** in that same run: each round was small enough to end within 8 s.
  No write was harmed yet. A round of a second is now followed by a probe, which is held to the write-ahead log's allowance.
- **A useless controller could stay for good.** Each witness freed its voter of the controller for 150 ms in every 500, until the next
  heartbeat. Two witnesses that had made up their minds a quarter of a second apart were never free at the same moment. Two seeds in
  about 50,000 found it. A witness now repeats itself every 40 ms while the controller answers.
- **Only leaders tried their idle disks,** so leadership was given back to an idle follower whose disk still crawled.
- **Waiting twice as long after each relapse** gave leadership back three times to a disk that failed every half minute.
- **The seeds hardly got here.** As ordinary faults among others, slow jobs led to 18 demotions in 2,000 seeds, and none for segments
  or metadata. A tenth of the storms now begin with such a fault and keep it, which gave 117.
- **Two of our fault tests passed on the old code.** A job that grows the write-ahead log makes two writes, so a delay of 2.5 s
  sometimes reached the old limit of 3 s. They now use 1.2 s.

Three planted bugs show that the checks can fail. Seeds and scripts catch `late-jobs-do-not-add-up` and `hung-reads-go-unnoticed`.
Only a script catches `stalled-witness-accuses`, since seeds do not judge needless demotions.

## Not known

No real failing device was tried: the delays were put in front of system calls. A probe of reads may be answered by the page cache
if a broker has few segments, and then it would return too soon. The allowances are reasoned from what healthy brokers take, and
have not been tried on spinning disks.
