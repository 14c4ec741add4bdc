# Deleting only by what is still in force

## The problem

An independent check lost acknowledged records in three ways on real processes, each time with no alarm. Each needed an operator's
act beside a fault, and the simulator never changed what a topic keeps once it had made the topic.

| Accident | Cause |
|---|---|
| A leader froze, retention was lengthened, and it thawed. | It deleted by its old metadata, and its successor adopted that log start offset. |
| Brokers started before `logs` was mounted, and it was mounted under them. | Files were opened by path, so a new store wrote over the old one's files. |
| A rebuilt replica was away during `force-leader`, and led later. | It kept its old start, and thereby deleted what had been written at those offsets since. |

Two more cases were wrong without losing anything. A replica that had missed a purge raised a loss alarm if the topic had stopped being
compacted. And a topic that is both compacted and limited by age kept its records for as long as it was written to.

All but the last have one shape: something irreversible was decided by a setting, a history or a folder whose time was over.

## Settings

Looking for the first accident's siblings found four, each of which now has a script:

- The leader need not be deposed. Replicas that are cut off together go on taking writes, and deleted by the old retention.
- Every replica compacts by itself. A follower whose metadata was late compacted records written after the topic had stopped being compacted.
- A coordinator expired committed offsets by an old `offsets.retention.minutes`.
- A deposed controller acknowledged a change that, by its own old metadata, changed nothing.

| Option | Why not |
|---|---|
| A new leader does not adopt its followers' starts | The old leader's copy is damaged all the same, and may be elected. It mends one of the five. |
| The leader asks its followers whether it still leads | They may be as ignorant as it is. It does nothing for compaction. |
| Delete only while the controller's pulse is fresh | A broker that thaws finds old pulses in its sockets, and cannot tell their age. |
| Commit a number to the metadata log, as a leader with a dead follower did to be confirmed | It is exact, but 300 brokers with steady expiry would make up to 300 entries a second, which every broker applies. And it needs room on the voters' disks just when deleting is what makes room. |
| **Ask the controller for its index, as Raft's ReadIndex does** | Chosen. It also replaced that entry, so there is one mechanism and one kind of record fewer. |

The store finds what has expired, and deletes and compacts nothing. The finding waits for an *echo*: the controller numbers its
heartbeats, and answers once enough voters have heard one that left after the question came. When the broker has applied the index in
the answer, and the log's settings and leader have not changed, the finding is carried out.

So whatever goes had expired at some moment by the settings of that moment. That is weaker than "nothing goes after a longer retention is
acknowledged", which would have the change wait for every leader, dead ones included.

**The price.** These are reasoned, and not measured.

- A broker on which nothing expires asks nothing. One on which something expires in every sweep asks once a second, for all its partitions
  together. That is three small messages, and no more traffic among the voters.
- Deletion comes up to 100 ms later, which is one heartbeat. So does the answer to an admin request that needs no entry, such as a
  refusal, and a leader's confirmation while an in-sync follower is dead.
- **Without a controller nothing expires and nothing is compacted,** while writes may go on. A long outage of the voters can so fill
  disks that would have stayed level. Nobody could shorten retention in that time either.

## Histories

A log keeps the epoch of the record before its start, so that it can be compared even when it is empty. A log that a leader had *restarted*
at its own start did not have that, and its start was taken on trust. It is now told that epoch too, which removed a case from
`Follower::cut_back`.

The first fix was to restart every such log at its leader's start. Reading showed that this could take an empty in-sync follower *back*
to an end below the high watermark, if its new leader had missed a deletion.

Whether two logs only seem to differ was judged by the topic's present `cleanup.policy`. It is now a fact of the leader's log
(`Log::comparable_from`). That also brings the alarm to compacted topics, beyond their last gap or purge.

## Folders

A folder's path is looked up once, and every file is named within it (`openat`). A broker therefore goes on in the folder that the mount has
hidden. It does not notice the mount, and its metric of free space is then of the wrong disk. At its next start it finds another disk, as it
would have anyway.

The note of the format lay beside `logs` and `metadata`, and could be lost without them. Each now names its own. The same number is in the
greeting between brokers, whose own version had never been raised: a new broker beside old ones fetched a snapshot that it could not read
12,000 times a second.

## Compaction with retention

A segment goes when its newest record does, and each pass merged all old segments with the youngest. Where records expire by age, an output
now spans no more than `segment.ms`, like any other segment. Other topics still merge freely, or they would keep a segment for each old key.

## The operator in the simulator

- It changes any setting or config, through any broker and at any moment. The names come from the brokers' own tables. A test fails for a
  key without values, and a new kind of admin request does not compile without a coverage mark.
- It takes a harsh config back while replicas are frozen, cut off or late with their metadata.
- After one storm in twelve it forces leaders before the logs are mounted, and then brings one old disk back.
- Every replica's start, every gap that a reader or the audit meets, and every lost commit must be allowed by one set of settings, with
  the ages and sizes of the time in which that was in force.
- It sets quotas for users and for client ids during a storm, and asks who is greedy. No check measures a quota's rate there; the scripts do.
- It makes a user, grants it a right, takes that away and deletes the user. In the 40% of seeds that have logins, each step must hold at a broker
  that has heard of it, even on a connection that was open before.
- It forces a leader for any partition, at any moment. Asking excuses nothing. The promises are off for that one partition once it has a new epoch
  together with the override's alarm. From then on the run no longer fails for a false alarm about any partition, which is wider than the fault.
- After about one storm in twenty it loses most voters, and [takes over](forgetful-voters.md#what-a-take-over-must-leap-past). It does not do that during a
  storm, nor while the lost voters run, since the documents promise nothing then.

Honest clients are super users, so no ACL is changed under a producer that the ledger follows. The operator leaves out values that make brokers refuse its clients
for good. A simulated disk has no path, so only a test on real processes mounts one under a running broker.

## Two forced elections

A DeleteRecords covered every record of its leader's epoch or an earlier one. If a leader was forced twice, first to an empty log and then back to the old one, a request
from between the two deleted the old records at those offsets. We found that by reading, and a script then showed it. It had a sibling: a new request for those old records was
acknowledged and ignored, since the floor on record seemed to cover it.

A floor now names the epoch of the last record that it deletes. One leader wrote all records of an epoch, so a log that has that epoch has the same history up to there.
A log that has only earlier ones is either behind or of another history. The partition's lineage already lists the elections at which histories may have parted, and from
which offset. The floor reaches no further than that (`Floor::reach`), and the same rule says whether one floor covers another. No format has changed.

| Option | Why not |
|---|---|
| A forced election drops the floors | What was deleted would return with every forced election of a disk that had missed it. |
| It lowers those that are later than the winner's stamp | That takes a new kind of record, and a leader can be forced without a report. |
| A floor for each epoch of the deleted records | It is exact, but the list grows with every election for as long as the topic lives. |
| A floor applies only to a log that has its epoch | An old disk that is merely behind would bring deleted records back. |

Where it cannot be told, records are kept. A disk that is merely behind, from before a forced election, does not apply a later floor by itself. It learns the start from its
leader. If it was forced to lead instead, the deleted records that it held returned, [until that was mended](bugs/deleted-records-return-after-two-overrides.md). An election's floor (`floors::even_out`) names a stamp, so it too spares the records from
before a forced election if none has been written since. The replicas then agree on the higher start in their sessions.
