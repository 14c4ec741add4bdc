# One sync and one round trip

**The problem.** Since [lone-replica-hides-the-tail](bugs/lone-replica-hides-the-tail.md), a write was acknowledged only once every in-sync replica had synced it, and then a high watermark above it.
That doubled its wait. A review of `cfeff3c` showed that the proof given there is wrong for a replica that is still running, and gave eleven rules for one round. It could not close one loss, in which two old disks
outvote an absent one. Such disks [no longer do so by themselves](check-of-absent-replicas.md).

**The decision.** Every write takes two rounds. One round was built, and was the default from `e87c2677` on. It then became the setting `one.round.acks.enable`, since
[a loss came back](bugs/reverted-leader-cuts-the-last-writes.md). A setting fixes no loss, and that one cannot be closed, so it was removed. **`cf7ea9e8` has all of it,** with its models, its scripts and the proof.
The sections after the next describe that commit. [Progress by link](progress-by-link.md) stays.

## Why it was removed

Leader A has synced record r, and crashes before its next sync.

| | The loss | The ordinary crash |
|---|---|---|
| A's in-sync followers | confirmed r, which was acknowledged. Their machines are then put back with their memory. One is enough if the third copy is behind. | never got r. Nothing else fails. |
| Then | B is elected, A is dropped, and B and C commit another record at that offset. A returns. | The same. |
| With one round, A's high watermark and end are | 1, 2 | 1, 2 |
| and it | **destroys r, with no file and no alarm** | cuts r |
| With two rounds they are | 2, 2 | 1, 2 |
| and it | sets r aside, with an alarm | cuts r |

With one round A syncs while r is still on its way, so its disk cannot depend on whether r arrived. The followers are in the same state in both histories by the choice of the snapshot. So any rule does the same in both:
it calls a loss healthy, or it raises an alarm after one ordinary crash. Two rounds tell them apart, so this is no limit of brokers as such. It is [last-second-cut-without-alarm](bugs/last-second-cut-without-alarm.md) come back, with no operator involved.
`tests/twins.rs` of the simulator, at `cf7ea9e8`, runs all eight cases. The four with two rounds are now in `last_writes.rs`.

Two fresh seeds showed [the same kind without any revert](bugs/three-seeds-lose-records.md). One round asked the metadata when to doubt a cut, and the metadata was what had gone back. Two rounds need only the log's own disk.

| Way out, by reasoning | Why it is none |
|---|---|
| A new leader fetches the tail of every in-sync holder that is up, whether or not that could lead | It closes the script of the open bug, and was our first plan. But here A was rightly dropped before it returned. |
| Keep every such tail in a file, with an event | Nothing is then destroyed. But every leader that loses its network just before its power leaves such files, so nobody could heed the event, and the cluster is called healthy. A full disk has no room for them. |
| Peers or the controller remember what a machine has confirmed | They do, and find nearly every revert: our first script was found out by a witness after 0.3 s. But only A hears of r's confirmation, and only in its memory. |
| The machine's memo keeps the high watermark | It does not outlast a power cut. |
| A generation id from the hypervisor | Not every way of putting a process back changes one, and it does nothing for metadata that goes back. |
| Take one round only with three in sync | Two reverts then take the place of one. And a rack's loss, which matters most, would take two rounds. |
| A syncs only once its followers have *received* r, which still takes one round trip and one sync | A's disk then tells the histories apart. But a follower's cannot, so they come back with a follower as the holder. And a lone replica needs word of A's sync, which would come a round trip later. |
| Only the leader syncs the high watermark | Likewise, and it saves no sync. |

**Our wrong guess** was that the loss lay in *who may lead*, so that better elections would close it. Each of five rules did close one script. It lies in what one disk can know.

The removal took out about 2,000 lines. It also showed a fault of the defaults: a leader's own sync woke no partition, since with one round a follower's confirmation always came later. With two it need not,
and a write whose leader synced last then waited up to 25 ms for the next review. `a_write_waits_for_two_syncs_on_every_disk_and_for_no_timer` holds that now.

## What the second round does, and what stands in for it

| It lets | With one round |
|---|---|
| a lone replica serve the last writes | A follower confirms only what it knows its leader to have synced too: its *pair*. Alone, it has the in-sync set changed to that pair, and the records are then committed in the ordinary sense. |
| an outvoted copy raise an alarm | Its log says that it has *waived* the second round. It raises an alarm for what it must cut, if it outranks the winner of an election that did without it. |
| a copy that is out of sync contradict two old disks | It wins if it outranks them. |
| a removed copy do the same | A replica that is leaving gives no waiver. |
| a follower show a reverted leader that it has forgotten | The leader makes way for a follower with more, unless somebody who is sure denies that those records were committed. |
| a forced leader serve the last writes | It serves its whole log. |

## Options

| Question | Chosen | Not chosen, and why (by reasoning, unless it says otherwise) |
|---|---|---|
| What a lone replica may serve | Its pair. | Only its high watermark: the bug comes back. Its whole log: one lost disk then takes back what was read. |
| How that goes on record | As a change of the in-sync set, in the proposals that exist. Elections rank as they did. | The review's pin, by which reports rank. Every report must then list its epochs, and every election must pin. |
| Keeping the second copy | Only a *cut* waits for the trusted followers' pairs. A renewal voids them. | Every session waits, and a silent follower is made a suspect: a slow follower then delays each failover. |
| A leader that lacks a follower's pair | It makes way only if nobody denies the commit. | Always: under load a planned handover often ends so, and might never hold. |
| When the setting changes | Each replica decides for itself, for one session, and its log says so. | The leader decides: a follower's disk could then not tell afterwards which rule it was under. Always an alarm: false ones after every unattended blackout. |
| The second round in memory only | No. | The review measured 8.9 ms against 6.0, with syncs and round trips of 2 ms. |
| The pair in the machine's memo | No. | A restarted process could then serve its last writes alone. But it takes a write for each partition before each confirmation, for a case in which all three replicas fail within 30 ms. |

## The model

`crates/model/tests/pairs.rs` runs the replicas' model with pairs, and four more promises: a trusted replica that has stayed up can serve all that was committed, every member has synced what is pinned,
no log that lacks it can outrank them, and somebody wins once all have reported.

| Three replicas, with | States |
|---|--:|
| one election, one change of the set, and two writes / a crash / a rollback / damage / a move | 0.25 / 0.61 / 0.92 / 1.01 / 0.12 million |
| two elections, with a change of the set / renewals / overrides | 2.9 / 0.33 / 0.35 million |
| a reverted follower, and two writes / two crashes | 1.5 / 1.9 million |
| both members put back, beside a copy that is out of sync / that is dropped at any moment* | 0.42 / 10.0 million |
| two elections and a rollback* / a crash*; three elections*; a broker that is gone* | 6.2 / 5.0; 9.0; 0.6 million |

\* Only with `--ignored`. It catches 15 planted mistakes, and `waivers.rs` four more in a model of 51,581 states. It has no fourth replica, take-over or compaction.

Three rules are kept although these bounds do not show them to be needed. A leader syncs its stamp before it asks for a pin. A suspect forgets its pair when it reports. Nobody wins whose log ends before the pin.
The search for the first and the last ran out of time. A fourth, that a pin voids older pairs, proved needless once every leader commits the pin, and was dropped.

## Wrong guesses

- That the other replica of a pair could stay trusted. A leader in between may lack the pinned record and have a later stamp. Once it is taken back, its old disk outranks a member that remembers.
- That a reverted leader need heed only running followers, since a restarted one cannot tell whether its tail was acknowledged. It need not tell: to keep the tail is right in both histories. That costs an election only if no other trusted
  follower answers, as with two copies whose leader crashes amid a write.
- That the lineage names every occasion for the alarm. Two seeds of 500 restored a cluster, which then made a partition again in the same epoch, and an absentee cut its last writes of the first one unseen. The logs now show that. Six of another 2,000 made it again in a later epoch, so the lineage now notes where an added partition began.
- That a follower which is cut in the epoch of its own stamp has met a reverted leader. One that is out of sync is also cut where its leader has compacted its last writes, and four seeds of 300 raised a false alarm. The leader now says which it is.
- That such a follower may keep its pair when it takes over. Nobody has spared the other log, as the model showed, so making way for it voids all pairs.
- That a leader could begin its waiver amid writes with nothing more. Its last save left it owing the next for good, so it refused every write as overdue, as one seed of 2,000 showed.
- That a longer log of the same reign holds all of ours. A reverted leader had written other batches there, and was made way for (seed 167 of `45fc9c13`). The batches are now compared first.
- That it need heed only the trusted among the running. The model found a suspect that confirms a write, and is then cut.

## What is given up

All of this concerns the writes of about the last 30 ms, and only with the setting.

- A lone replica that has restarted, or whose pair is void, does not serve them until it has a second copy. It gives a retriable error.
- After `shoal gone`, two old disks that lack only those writes are no longer found out by another partition's log. The records are set aside with an alarm if the absentee returns.
- That alarm can be false, since an acknowledged record and an unacknowledged one leave the same bytes.
- A removed replica that was away, and has restarted, sets them aside with an event but no alarm if a reverted leader has lost them.
- If all records of an added partition are that recent, and a restored cluster adds it again in the same epoch and leaves that epoch without a write, the absentee cuts them unseen.
- A pin drops the third replica, which can then no longer lead by itself.
- A follower that a reverted leader cannot make way for, because it is demoted or behind with deletions, sets them aside with no alarm. One whose disk is full cuts them. That is [an open bug](bugs/reverted-leader-cuts-the-last-writes.md).

## The gain

Three brokers of one core each on a quiet 32-core machine, on disk, with the builds in turn. Each figure is the median of three runs, with the worst in brackets. The rows are those of `yardstick/capacity`, 6 s each, and `yardstick/backlog --rows lone`.
The builds between the first and the last were given the later fix for `TCP_NODELAY`.

| Wait in ms | `cfeff3c` | Before (`9cba0d41`) | One round (`b8407175`) | And [by link](progress-by-link.md) (`b1a85a8f`) |
|---|--:|--:|--:|--:|
| A lone producer, on loopback | 1.00 (1.11) | 1.00 (1.08) | 0.57 (0.66) | 0.57 (0.66) |
| The same, with zones 2 ms apart | 5.84 (6.21) | | 3.00 (3.08) | 3.04 (3.19) |
| 15,000 a second, with 5 ms of linger: median | | 15.8 (16.0) | 11.9 (12.3) | 12.1 (12.3) |
| 30,000 one-record writes a second: median | | 12.8 (16.3) | 7.5 (7.7) | 7.6 (8.1) |
| The same: p99 | | 27.2 (61.7) | 16.4 (16.8) | 15.5 (20.0) |

One round alone saved no CPU under load, since it sent as many messages.
