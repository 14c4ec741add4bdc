# Blank disks, and the last copy

## The problem

The rules of [the model check](model-check.md) allow for one forgetful disk at a time, and said nothing of what happens
beyond that. An independent check on real processes showed what did:

- After a blackout two brokers came back with empty disks, and the third holder a few seconds later. The two empty logs
  were two reports, so one was elected. The third then cut its log to match. `shoal status` said Healthy.
- A lone broker was started once without its metadata folder. It founded a new cluster, which knew none of its logs, and
  deleted them.

Neither needs broken hardware. A mistake in `/etc/fstab` does both, on many machines at once. The root was the same in
both: **absence was taken for evidence.** An empty log said that nothing had been written, and metadata that did not name a
log said that it should go.

## Every place that drops records

| Where | Before | Now |
|---|---|---|
| A follower cuts back to its leader | Always | Sets aside what it knows to be committed, and anything at all after an election that it missed |
| A follower starts afresh at its leader's log start | Always | The same, and also what lies below that start but above the winner's end |
| A damaged log is cut | When the leader allowed it | Also sets aside the sound records that the winner of such an election may lack |
| The metadata names no replica here | Removed at once | Removed only on a record that says so, and otherwise set aside |
| A topic's id is given out again | The new topic served the old log | Each log bears its topic's UUID and name |
| The logs are another broker's, or another cluster's | Removed as leftovers | The broker does not start |
| Recovery finds a damaged write-ahead log or no checkpoint | Went on, and logged it | Also counts as another disk |
| Retention, compaction, DeleteRecords | As told | As told |

## Knowing that a disk is blank

- *By the report alone:* a log with no stamp is blank. This needs no new state, and we use it. But it is not enough. When
  every member is blank, it cannot tell wiped disks from a topic that was created just before a power cut, which the
  simulator does often and which must not need an operator. It also misses an old disk that is mounted again over a folder
  that was used meanwhile, and `shoal status`, which sees only the metadata, could not say why a partition waits.
- *By an id in the folder,* which the registration carries, as Kafka's directory ids do. The controller notes on each
  in-sync replica which disk is missing. It notes the id, and not a flag, so a disk that was only unmounted is as good as
  before when it returns, and no alarm is raised. This makes a replica 12 bytes instead of 8.

We use both. The ids are the names of empty files, which cannot be torn and need no free block.

The rule: two reports that are not blank elect, as before. Otherwise every in-sync member must report, and one must still
have its disk. The price is that one wiped disk and one dead broker now stop a partition whose third replica has restarted
too. One forgetful disk would be safe there, but a blank disk is the best hint we get that there may be a second.

A single copy does not wait. Waiting would be safer for an unmounted disk, but whoever chose one copy has chosen
availability, and a replaced disk would need an operator for every partition. It went on, with an alarm, [until that lost records](bugs/single-copy-unmounted.md).

Two reports also wait up to a second for a third member that is up. Before, two old disks beat a good one whenever their
reports happened to arrive first.

| Model | Result | States |
|---|---|--:|
| Two new disks at once | holds | 659,262 |
| The same, and the third crashes | holds | 1,175,774 |
| Three new disks | holds | 294,864 |
| Without "new disks are no evidence" | loses a write in 9 steps | 186,301 |
| Without "one member still has its disk" | loses a write in 8 steps | 137,879 |

The model has no disk that comes back, no override, and nothing of setting aside. The simulator has those.

## Knowing that records may be the last copy

The first idea was to keep whatever lies below the replica's own high watermark. That fails in the plainest case: the
watermark reached the disk only with the *next* append, so after a blackout the last batch of every quiet partition looked
uncommitted. A quiet log now writes it down after a second.

That still leaves the last second. Keeping every tail that is ever cut would write thousands of files after each lost rack,
for records that provably nobody acknowledged. The proof holds while each leader was vouched for by the one before, so the
metadata records where that chain breaks: a partition's *lineage* lists its elections by reports and by override, each with
the winner's end. Only a replica that missed one keeps its tail. That raises no alarm, or every blackout under load would.
When all replicas have reported and none is blank, which is usual, nothing is recorded.

## The form of what is set aside

- *Renaming the log inside the store* costs nothing, but only works for a whole log. A segment may point into shared files,
  and a cut usually falls inside one.
- *Pinning the segments* would hold up to a gigabyte for a tail of a kilobyte, and only a broker could read them.
- *Copying the batches into one plain file* needs the room and the time. The file depends on nothing, and is in Kafka's
  format. We chose this. The cut waits until the file is synced, and a copy that would fill the disk waits for room.

## What the simulator found

A fifth of the seeds now end in a blackout after which any number of disks forget. The first 1,000 seeds passed, and of the
first 20,000, 18 failed these checks:

- **12: a removed replica deleted the last copy.** We had assumed that a removal on record means that the others hold
  everything. After a blackout they only look alive, and it deleted its log before their old disks had registered. Such a log
  is now kept for 10 s, and for as long as the partition has no leader.
- **4: false alarms.** A new replica was sent records of an old epoch, and its move was cancelled. By its last epoch it seemed
  to have missed every election since. A log now notes when a leader has found it to be a prefix of its own. We traced two.
- **2: the check was wrong.** It demanded that records be served which only a removed replica still held.

We traced three of the first twelve. All 20,000 then passed these checks, and still a hole was left, which two seeds found as
soon as other changes had shifted their traces. An election in which every replica had reported was not recorded, even if one
had reported from an empty disk. When that broker's own disk came back, its tail was cut without being set aside. We had taken
a blank copy for evidence once more, in the very code that was meant to stop that.

A fault test on an overloaded machine found one more. After a blackout the controller drops nobody from an ISR for 10 s, since the others only look
live. That time began when its own registration committed. Here a verdict on the third replica came 190 ms before, the ISR shrank to the two that
then came back blank, and the partition waited for their disks although the third had every record. The time now begins with the term, and its
registration no longer begins it again: the others have as long to register or be fenced, whenever that comes.

## Blank voters

At first voters counted a blank disk as they do an old one. We only closed the likeliest way for empty disks alone to take the
metadata back: a former voter no longer hands its old snapshot to them. With two old and two empty voters of five, real processes
still elected without the fifth. We took that for an accident of four disks, but a later check showed that two are enough. Three
voters decide while two are down, and two of the three come back empty. The two that merely lag then elect with them.

| Rule | |
|---|---|
| A blank voter neither stands nor votes | A small cluster whose seeds are all wiped could not recover from its other brokers. |
| A blank vote counts only if every voter agrees, as for partitions | One wiped disk and one dead voter of five would stop the controller after a blackout, which is within the promises. |
| One blank vote counts, and a second only if every voter agrees | Chosen. One is the forgetful disk that the counting already allows for. |

A blank voter copies its peers' metadata at once, and would look sound after another restart. So its disk says that it is blank until
it holds its own registration. The rule only takes elections away, so the model's proofs of safety stand. The model does not have the
rule itself: two scripts and a fault test hold it.

## What is not solved

Old disks cannot be told from sound ones. With three old voters and one empty of five, real processes elect without the fifth, which is
then left with another history. The logs of the forgotten topics are set aside, and the alarm is raised.
