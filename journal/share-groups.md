# Share groups

**The problem.** Share groups (KIP-932) were the largest part of Kafka's protocol that Shoal lacked. Java's share consumer ended with
"does not support SHARE_GROUP_HEARTBEAT". The codec library already had every version that Kafka 4.4 speaks.

## Where the state lives

The protocol fixes two places. Members find their coordinator by the group's name, as consumers do, and fetch and acknowledge at each
partition's leader. What is free is where the progress is stored. Only the last of these was built. The others were weighed on paper.

| Place | An acknowledgement waits for | Fencing | Against it |
|---|---|---|---|
| The partition's own log, as control batches | one local write | the leader's epoch, for free | It takes offsets, which plain consumers and mirrors see. Retention, compaction, tiers and transactions must all step around it. A full or mirrored topic could not be read. An operator's reset needs every leader. |
| A hidden twin of each partition, with the same leader | one local write | likewise | Placement, elections, moves and drains must keep two partitions together, in every path that moves one. |
| A topic of its own, by group and partition, as in Kafka | a hop and one write | two epochs on record | Three parties. "The group is empty, so reset it" is a protocol between two coordinators, with states for what is half made and half deleted. |
| **The group's own partition of `__consumer_offsets`** | a hop and one write | a tenure on record | One group's saves all go to one partition. |

The last has two parties, and one shard decides about members, resets, deletions and tenures, so none of those can cross. Names,
lists, deletion, FindCoordinator and the limits on memory are the consumer groups'. Its cost is small: a save is about 60 bytes, a leader sends
at most one for a partition in each poll, and the shard puts all of a turn's into one batch. The hop is one round trip, beside a write of one and a half and two syncs.

## The one rule

A leader opens a tenure, and says nothing to a member until the coordinator has saved its progress under that tenure.

- **The coordinator draws the tenure's id.** The first idea was the leader's serial. But a late repetition of an opening would then bring an old tenure back, and a late save of that one would undo confirmed acknowledgements.
- **A save is the whole progress,** with a version. So a lost, late or repeated one does no harm, and nothing is replayed. It is one range for each run of unsettled records, at worst one for each lock.
- **Records wait for the save too.** The read barrier alone would let a fetch that has passed it, and waited, hand out what a successor has since settled. It would not fence a leader after an operator's reset either.
  This costs little. A first delivery changes nothing that is stored, so the coordinator only confirms that it leads, without a disk. And a busy member's fetch carries acknowledgements, which wait for the same save.
  Records also pass the barrier, beside the save, since a deposed leader's tenure lasts until its successor opens one.
- **A lock begins when its answer leaves.** Begun at the taking, a short lock could run out during a slow save, and two answers would leave with one record.
- **Locks are not stored.** Java fails its own acknowledgements when a leader changes, so a stored lock would only idle for 30 s.
- **A delivery counts when it has ended.** Counted at its start, five failovers could give up a record that no member ever saw.
- **A coordinator's loss costs no lock,** since the tenure is on record. A request waits 5 s for it, and then fails alone.

## Where Kafka would skip or stall

- Kafka limits the distance between the oldest and the newest unsettled record. Here the limit counts only unsettled ones, which bounds the state just as well.
- A partition that is added later begins at its start, since with `latest` its first records would be skipped.
- A start waits for a read index. A leader that has yet to hear of `earliest` would choose the end, for good. This was seen by reading, while a seed's skip was traced, which turned out to be the checker's mistake.
- After a log has lost its end, the progress is cut back to where the leader epochs part, so that new records at old offsets are delivered.
- A record that ends its reader takes its whole response with it, each time. So a last delivery goes alone if the one before was never answered.
- Kafka gives a dead letter up if it cannot be written. Here it waits.

## What the checks found

The simulator's members (`testing/sim/src/clients/worker.rs`) overrun locks, forget records, give requests up, believe in old leaders and die. Of the first 219 seeds with them, 12 failed.

- Nine were one wrong guess: a gap was accepted for offsets that were already settled, to be lenient with clients. So a member whose lock had passed to another was told that its acknowledgement had worked. No client needs that.
- Three were the checker's. It took records below the log's start for skipped, which come along in their batch, and one that only another replica had yet to compact.

A later seed found that `by_duration` never began on records that had left memory. Each attempt searched for a later time, and so missed what the disk had loaded for the one before.

The record of stock clients (`share-group-through-faults`) first showed 41 records as skipped. They were the last that a killed member had got, and accepted before it could print so.

A reader who had not written the code then found two bugs with stock clients. Offsets that compaction had removed inside a batch were locked, for the client to report as gaps.
Java does, and librdkafka does not if there is no record among them. And a group's first start had no epoch, so it was not cut back after a loss.

Five bugs were planted, by switches in one build. The seeds caught three by the checks of share groups, and a script the tenure that never ends. The fifth, a dropped dead letter, first met another check, which was itself wrong about erased records. With that mended, they catch it as a skip.

## A rack's loss

Six brokers in three racks, six partitions, two members and 2,000 records a second. The coordinator's rack is lost. The figure is the longest time for which a partition had no confirmed acknowledgement.
Each is one run of a debug build on a crowded machine (`LIMIT_MS=0 CLIENT=… lab/cases/cases SHOAL shares/faults`).

| Client | Killed | Without power, with floating addresses |
|---|---|---|
| Java | 0.7 s | 0.5 s |
| librdkafka | 1.0 s | 0.5 s |
| franz-go | **5.2 s** | 0.8 s |

The 5.2 s were not traced. They match franz-go's least time between two requests for metadata.

## What is left

- **Twice Kafka's rate is reached only if joining counts.** `share-consumer-performance` (`lab/cases/shares/speed.py`) ran three times in turn on a quiet machine, at `91843937` with 6 million records. Kafka synced each write, and was not run without that.
  In thousands of records a second, without joining: one member got 264, 250 and 261 against Kafka's 123, 148 and 148, and 100 members 1,997, 1,919 and 1,958 against 855, 983 and 769.
  So our worst run is 1.7 and 1.95 times Kafka's best. Joining takes 0.6 s here and 5.6 s there, and with it those are 2.6 and 3.2 times. Our reads of 100 members lasted under 4 s.
- A rack without power whose addresses do not float was not timed. No nudge reaches a share consumer, so it probably waits out its request's time-out.
- The seeds' groups stop with the storm, and so meet no disaster. No test tries a share fetch's quota, or the limit on a broker's memory for sessions and locks.
- Mirrors and backups only [name](bugs/restore-names-no-share-group.md) share groups.
