# A mirror moves from cut to cut

This is the mirror's side. [The brokers' side](mirror-terms.md) has terms and groups, and [holes and gaps](holes-and-gaps.md) have their own entry.
It replaces the held markers and ties of [0.4.0](whole-transactions.md#a-forced-promotion).

## The problem

An independent check of 0.4.0 judged 17 open bugs of standbys, and found an 18th. They had one cause. The mirror took steps that cannot be undone, such as writing a commit marker, before the
standby held all that they rest on. Ties, doubts and a second commit then guessed at what was missing, and each guess had holes:

- Markers were held in memory, so a backlog over 256 MB had to be written as it came.
- Kafka's older markers were tied into transactions by its brokers' clocks.
- A doubt could stay on a copy that was whole, and a promotion that ended with 1 could not say what it had.

## The options

| Design | Verdict |
|---|---|
| Patch on | The list of losses and wrong answers had grown from 39 to 48 meanwhile. |
| Copy all, and truncate to the last consistent moment at a promotion | One stuck partition would destroy the later records of every other topic. Every replica would have to cut committed records, and reopen their transactions. |
| One moment at which all producers are whole | A busy Kafka seldom has one. With 16 producers and a round trip of 40 ms, the check never saw all still at once. |
| Read Kafka's `__transaction_state` | It names no offsets, and is compacted. |
| **Records go forward, a stage holds what lies behind a commit marker, and each producer has its own bound** | Chosen |

The steps of a cut are at the head of `crates/cuts/src/cutting.rs`, and the argument for bounds at that of `rounds.rs`.

## Where the build differs from the check's design

**A stage begins at its copy's end, and not at the last stable offset.** The design wanted the stage's brokers to know every open transaction. That needs a backfill, and leaves an empty stage without a last batch by which to recognise the source.
Only a gap or a hole asks what is open, so the mirror then reads the stage once, and remembers how far it came.

**A partition enters its stage with its first commit marker, and not a topic with its first transactional batch.** Otherwise the first partition to finish its first copy would send the backlog of all others through the stage.
Letting a drained partition leave its stage again was dropped: a copy that had lost its tail would then look like a gap.

**The leaders are asked too.** A producer that its coordinator hides counts as committing while it has a transaction open. The partitions that have had transactions are asked at once with the coordinators, so a round still takes three round trips.
The first build asked *only* about producers with something open, so that a silent coordinator would hold up fewer cuts. **That was wrong,** and [tore transactions](bugs/lagging-follower-of-kafka-tears-a-transaction.md).

**A cut waits for the commits under way before it reads the groups,** [or a confirmed transaction's offset is missed](bugs/lagging-follower-of-kafka-loses-a-confirmed-offset.md). **Its second ends are the logs' ends,** [or confirmed output is](bugs/lagging-follower-of-kafka-hides-confirmed-output.md).
Real processes found all three within minutes, since the model's source has no followers.

**Bounds are all offsets.** A bound by numbers becomes the offset behind the producer's last covered marker. The first round's ends serve all producers, and another is listed only where it has a marker. So a cut's size does not grow with idle producers.

**A standby's standby does not read its source's stage.** A forced promotion there turns an uncovered commit marker into an abort. The second standby would already have stored the commit, and its next cut would cover it.
It waits instead until the source's copies have passed the source's bounds. The cost: if that mirror has died with a covered marker behind an uncovered one, the second standby stays one cut behind.

**A cut names its scope.** A topic that is younger than the last cut must not make a promotion refuse, and one that a wider `--topics` has added must. Only the patterns tell them apart.

**A topic that is deleted amid a cut is left out of it.** The first build began again, as for any partition that is attached anew. With five topics made and deleted each second, no cut came in 90 s.
If its copy is known to be behind, it [gets a flaw](bugs/unread-orphan-tears-a-transaction.md) first.

**A source of 0.3.0 is paused only for a moment.** Its markers have numbers, so it is enough to see in two rounds that none is under way.

## The simulation

`testing/sim/src/standby` ports the check's model, and runs the real state machines in it. It adds a second standby, a hidden producer, one with an epoch for each transaction, one that begins a transaction before the last has its markers,
growing and deleted topics, lost answers, and both promotions. A seed has two histories of 20,000 steps, and takes about 70 ms.

It beat the first build twice:

| Seen in | The history | The change |
|---|---|---|
| About 1 of 100 seeds | A standby serves plain records beyond its cut. Its own standby took its copy's ends as the allowance, and compacted an input whose output no cut had. | The allowance is at most the source's. |
| 1 of 3,000 seeds | A hidden producer had its last open partition in a topic that was made during the round. It passed for still, and its transaction was torn. | A round asks about a new partition before it reads that one's end. |

Then 20,000 seeds kept the promise. Later one of 2,000 showed that a needless made-up tombstone is not harmless, as the design had it. The copy had a key's tombstone but not yet its marker, and the source had purged both.
A second tombstone for that key took the only free offset from a key that needed it. The model gives such keys the last offsets. The real flow stops before the gap until there is room.

The first version of the model proved nothing: its source was so fast, and its requests failed so often, that hardly a cut was done before the faults ended. The marks showed that.

The seeds catch all 18 bugs that `testing/planted` has for `crates/cuts`, and 14 of them within the first 30 seeds. The slowest is
`new-partition-hides-no-producer`, at seed 552.

The model's brokers are its own, so the faults of terms and serials that the check planted are caught by [the brokers' tests](mirror-terms.md). Its source never loses records, and its answers are current.

## What it costs

One run each of a build for development, between two clusters of three brokers on a busy machine: a new mirror of a small topic had its first cut after 0.14 s. With 2,024 idle partitions the last cut was at most 0.8 s old, and the mirror
used 6% of a core. A backlog of 400 MB in 200 transactions went through the stages in 3.2 s.

- A transactional topic is written twice, and a transaction is seen about a second later.
- One partition that is stuck, or one topic that was made again at the source, stops all commit markers. In 0.4.0 the second stopped only the safe commits.
- The standby's metadata gets two entries a second, even when the source is idle. That is how its time advances.
- [A producer that is never still](bugs/restless-producer-of-kafka-stops-cuts.md) keeps every cut from coming.
