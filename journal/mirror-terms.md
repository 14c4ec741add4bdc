# A copy has one writer, and a group one commit

This is the brokers' side of [the mirror's cuts](mirror-cuts.md). It replaces [two commits](two-commits.md) and the notes of text.

## The problem

An independent check of 0.4.0 judged 17 open bugs of standbys. Seven of them, and a new one, came from three things that the brokers did.

- They took any mirror's request while a topic was mirrored. A paused mirror's late change of a config could compact a promoted topic.
- They kept two commits for each group, and guessed from who had asked for one whether the group had moved. A monitor sends the same bytes as a consumer.
- They confirmed a moved group's commit at once. That group still writes its output to the source. In the check, a forced promotion ended with 0, with none of 100 invoices, and the group redid no order.

## What was built

| Rule | Where it is enforced |
|---|---|
| A request of an ended term changes nothing. | `Image::held_in`, which the leader, the coordinator and the controller all call |
| A change of configs or rights with a lower serial is refused. A cut raises the serial. | `controller/src/admin/terms.rs` |
| A commit or a deletion is taken only under the last cut. | `Image::held_under` |
| A cut must be later than the last, and all its copies must exist. Deleting one voids it. | `controller/src/admin/cuts.rs` |
| A group's request on a mirrored partition waits for a done cut that began after it came. | `api/src/groups/arrivals.rs` |
| A restore or a forced promotion opens no topic without the operator's word. | `controller/src/admin/cuts.rs` |

## Choices

**A term ends as a whole.** A term for each topic would let a mirror go on with the rest while one topic is promoted. But rights belong to no topic, and a cut names
many. So taking any topic ends the term, and the mirror takes a new one for the rest. That costs a new leader epoch in those.

**A command asks for the next term by its number.** A late or repeated request then takes nothing, and needs no nonce. A command whose answer was lost asks for the one after.

**The handle carries the term.** `take_term` gives a new `Cluster`. With a term that could change inside one handle, a write that was prepared under the old term could go out under the new.

**Cuts need only rise.** The check's model takes only the next number. A term has one writer, which begins a cut only after the last has ended, so a higher number
is enough, and a mirror whose request has timed out need not find out what became of it.

**A cut is recorded as a difference.** Naming 10,000 copies by id takes 160 KB, and a mirror cuts each second. So a copy notes since which cut it has been named, and gets a record only when its
bounds or its allowance change. An idle cut is one record, and its end another. The request still names every copy.

**No clock orders a request and a cut.** Three ways were weighed, and only the last was built.

| Way | Against it |
|---|---|
| Wait for two more cuts in the metadata | It needs a read index for each request, and twice the wait. |
| Compare the broker's monotonic clock, as 0.4.0 did | A reading of an earlier run can pass for one of this run. |
| **A counter and the run's id, read before the cut and given back after it** | One more request to each broker for each cut |

**A request that has waited in vain is forgotten.** Remembering its arrival for the retry would help where a cut takes over 20 s. But a tool could then ask, wait, and be given a commit that the source had replaced meanwhile.

**Members are removed, and not awaited.** The plan was to hold writes until the groups' earlier members have gone. A moved group's member never goes by itself, and it is the one that must: its position
is ahead of its last confirmed commit, and the output between may be lost. So the command removes those members, and a seal refuses their commits. They join again, and read the commit after the promotion.

**No leap.** The check proposed a gap of 2³² offsets at each forced promotion, which makes every old position harmless. It was turned down: offsets stay dense, and a lag of 10¹⁵ would set off autoscalers.
A commit that names a lost leader epoch is refused instead. [One without an epoch](bugs/position-without-an-epoch-skips-new-records.md) stays a limit.

**Lost decisions forget every cut.** The logs may hold markers that a later, forgotten cut let in. Draining by the older bounds would abort their counterparts.

## Wrong guesses

- A waiting commit at first kept its place in the order of arrivals. The cut that it waited for then wrote the group's first copied commit, which seemed to have overtaken it. So it was confirmed and dropped. A change of
  coordinator did the same. A request now counts as arriving when its wait ends, and a copied commit fences nobody. The first test of a seal found this.
- A displaced mirror at first waited until its topics were free, looked at the source, and then took a term whoever held them by then. So it displaced a promotion that had begun in between, in one of three runs of the move from Kafka.
  It now names the terms that it may end, and the next number makes that check and the taking one step.
- Removing a member whose OffsetFetch was waiting ended Java's consumer under the consumer protocol, since it takes UNKNOWN_MEMBER_ID there for fatal. Four other libraries joined again. In such topics an unknown member may now read offsets, as any outsider may.
- Writing only the commits that have changed let an idle group's commit expire just after the promotion. Commits now age from the promotion's date.
- Refusing every lost epoch beyond the copied end would have stopped Sarama, which commits the epoch that it was given, however far it reads. OffsetFetch now gives no epoch from before the promotion. That is from reading Sarama 1.62, and was not run.

## What was run

The case `moved-groups-commit-through-faults` has six moved groups commit while brokers and the mirror are killed, and then loses the site. On 0.4.0 each group ends 12 jobs ahead of its output. Here it held in three of three runs.
The storm held on six seeds with the check of a cut. Java, librdkafka, franz-go, Sarama and KafkaJS each waited 20 s at a standby without a mirror, and went on after the promotion. Ten planted bugs are caught by the tests of the API and the controller.

## What it costs

A moved group's commit takes one or two cuts. Without a mirror, no group reads or commits offsets of a mirrored topic until it is released. That includes the time between an upgrade and the raise of the cluster version.

A transaction's offsets wait for a cut when they are sent, and [again at its commit](bugs/output-after-a-transactions-offsets-is-lost.md).
