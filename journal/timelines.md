# A cluster deletes only the objects that are provably its own

## The problem

A clone of a cluster has the same disks as a cluster that returns from a blackout. [Cards and the pulse](store-owner.md) guessed which of the two a cluster was, and each guess had a hole.
[A clone that started first](bugs/drill-deletes-production-objects.md) deleted production's objects, [one at the same addresses](bugs/clone-at-the-same-addresses-uploads-at-first.md) raised false alarms there,
and [a cut-off broker](bugs/cut-off-broker-holds-up-deletions.md) stopped all deletions. Nothing said [which of two stores](bugs/most-brokers-keep-the-old-store.md) the operator meant to keep.

An independent check of 0.4.0 showed that no design can both erase unattended after a blackout and spare an original that stays silent. A late erasure can be made up for, and a deletion cannot.

## The options

Only the last was built, so the others have no numbers.

| Option | Against it |
|---|---|
| A better pulse | A silent original looks like none. |
| Conditional writes choose one owner | They choose the first, and the clone may be first. A folder has no If-Match. |
| Deleted objects go to a trash, and the original may veto | That is a timer. Its grace must end within the erasure deadline, and an original that is away for longer loses its objects. |
| **Timelines, and an operator's claim** | After a blackout, older objects wait for one command. |

## The design

`metadata/src/timelines.rs` has the state, `controller/src/timelines.rs` the decisions, and `tier/src/access.rs` the one place through which objects are put and deleted.

1. The controller begins a timeline, which is a random number, in the entry that registers the first broker after a blackout, a take-over or an adoption.
2. Each key has its timeline in plain hex, so that an operator can find a dead drill's objects. The details are now in base64. We first only left the repeated offsets out of them, and a test with the largest values then found a name too long for a file.
3. Before any upload, the timeline is put into `CLUSTER/timelines`, and what else is there goes on record as *unknown*. Whatever appears later is a clone's, and no job sees its objects.
4. A job deletes only objects of timelines that the cluster owns. It notes the others that are due, which is what makes the status Degraded.
5. A claim gives the current timeline all that are not a clone's, and puts `ID.ended` for every other. Each put and each deletion looks for its own timeline's first.
6. The metadata records the store's URL and endpoint. A claim changes that, once it has found every recorded object at the new one.

## Where it differs from the proposal

- **Cards stay, as the proof of a shared store** (`tier/src/sharing.rs`). The proposal had brokers confirm each other's objects through the metadata. That cannot be sent below cluster version 12, so a broker would have uploaded to
  a wrong mount during an upgrade, which 0.4.0 did not. And a broker of 0.4.0 that restarts in a mixed cluster uploads nothing until the sponsors have written its cards. What went is the deed, and every rule by which a card allowed a deletion.
  Below version 12 a cluster that has branched still needs cards of its own lineage to upload, and otherwise waits for the raise.
- **Only the owner sets an object aside.** To a drill, all that production has uploaded since the backup looks like a forgotten past. It would have copied all of that into production's `set-aside`, where no erasure reaches it, and its receipts would have
  silenced production's own alarm. So the alarm comes at once, and the copy after the claim. Nothing is lost by waiting, since an unclaimed object is never deleted.
- **A cluster whose timeline has been ended begins another,** with a loss alarm. To stop it would have filled its disks, and to let it upload under the ended one would have handed those objects to the other cluster.
- **A claim ends only timelines that are on record.** The first plan ended whatever a fresh listing showed. But a job can run late, see the cluster's own next timeline, and end that.
- **A move fails if an upload is recorded while it is checked.** Otherwise a broker with the old URL could come, upload and go between the listing and the commit.
- **Each broker has keys of its own** for the timeline and for the probe of the listing's order. Google's store takes one write a second to a key.

## What else had to change

- A sweep used to list from the partition's first key, and to rely on its own deletions to get on. Unclaimed objects stay in any number, so it now keeps its place behind them.
- A survey that waited for its right to copy blocked the partition's sweeps, and with them retention. It now rests, and is resumed when the broker's rights change.
- A deleted topic is emptied one subfolder at a time. Azure with a hierarchical namespace sorts `0/` before `0.copied/`, and the listing of the whole topic was then out of order. That takes three listings for each partition, where one served 100 keys.
  Keys that no broker has made now stay.
- A 403 for one object, or Azure's 409, counts as a corrupt object once the marker can be read. It had been called an outage, with no offsets.
- The cards and the probe first lay as deep as the objects. Two cases that count `*/*/*/*` then counted them too, as an operator's script would.

## What an independent check found

An *unknown* timeline had counted as the cluster's own past, although it may be a drill's. Its objects [hid a commit](bugs/drills-abort-hides-productions-commit.md) and [brought deleted records back](bugs/drills-objects-bring-deleted-records-back.md).
[A move's claim](bugs/claim-of-a-moved-store-forgets-what-is-to-be-set-aside.md) overlooked objects that wait to be set aside, and [a clone that runs 0.4.0](bugs/clone-from-before-the-upgrade-deletes-production-objects.md) took the end of the pulse for its original's.

## What it costs

An idle cluster asks the store nothing, where the pulse made 32,400 gets and as many puts a day. Each upload and each deletion makes one more get, and each sweep one more listing.
A blackout leaves four cards for each broker and up to four objects of its timeline, for good. A store that is so full that it takes no put cannot be claimed.

## The check

The simulator does not go by the brokers' timelines. It counts blackouts and take-overs itself, and fails a seed in which an object is deleted in a later era than it was put in, unless the operator has claimed the store in that era.
Its operator claims at random during a storm. At the end, and after each disaster, it claims only if the status asks for that, and every deleted record must then go. So an object that waits unnoticed fails the seed too.
Half of the seeds with objects end with a move of the store, whose first copy mostly lacks an object. Of 30 disasters, all fail if a blackout keeps the timeline, 16 if unclaimed objects are deleted, and 16 if they stay unnoticed.
The scripts of `store_owner.rs` run one seed twice, as the clone and as the original.

## A lead

In seed 87 at 9737cb76, three voters were restarted two seconds apart, and the controller then began 17 timelines in 2 s. Two claims failed meanwhile, and said why. Nothing was deleted.
A timeline ends whenever `may_have_gone_back` becomes true, so that must have come and gone. Why is not traced.
