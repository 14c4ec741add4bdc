# Room: moves that fit, and disks that fill by being used

**The problem.** An independent check filled four disks to 80% and stopped one broker. The rebuild filled the other three, and every topic
still refused writes 20 s after the broker had returned. It also let producers fill three disks. Acknowledged records were then hidden, and a
retention of one second freed nothing. The simulator had found none of this, because its disks filled only when a fault said so.

## Moves

Each broker's usage report says how much its logs hold, and how much more it can take. Their sum is its *capacity*, which no move changes. What
a disk will hold is worked out from the image and the sizes that leaders report, so it is right the moment that a move is decided.

| When the disk would be | |
|---|---|
| up to 85% full (`move.max.disk.percent`) | A move may begin. An unknown size or disk holds up the controller's own moves, but not an operator's. |
| over 92.5% | The moves to it are called off, until the rest fit. So are those to a broker that is full, lost or draining. |
| over 95% in fact | The broker itself takes no more batches for arriving replicas. |

A rebuild or a drain is also called off once the old copy is in service and in sync again. Until then the two race, since a broker that returns may
have an empty disk. Each survey tries placing every broker's copies on the others, and puts on record for whom that fails.

These were reasoned about, and not built:

| Option | Why not |
|---|---|
| Go by free space, less what is on its way | A report is seconds old. It cannot say how much of a move it includes, and misses one that has just ended. |
| A part of the file system's size | Brokers that share a file system with much else would never move anything, however small their logs. |
| Only the broker's own stop | A move that cannot end would keep its place and its room for ever. |
| Only the controller's rule | 64 MB a second from each of several leaders can outrun a report on a small disk, and the controller may be gone. |
| Allow for growth | The size at which retention by age levels off is not known, and many set `retention.bytes` far beyond any disk. |
| Record why a move began | A field in every partition, only so that a new controller could call off a rebuild that does no harm. |

## Reading from full disks

A full follower used to leave its session. But disks fill one after another, so leadership has usually just moved. The new leader knows only an older high
watermark, and that rises only once the whole ISR holds the log that the epoch began with. So acknowledged records stayed hidden, and retention, which stops at the
high watermark, could not remove the one segment.

- **A full follower in the ISR keeps a session,** in which it is sent nothing of the leader's own epoch. It takes the rest out of its margin and its reserve.
- **A leader refuses writes at once** when such a follower is needed, so that little piles up which nobody can acknowledge.
- **The log start may rise to the high watermark inside an expired segment.** The follower that holds it there then frees all it has, and catches up.
- **The high watermark is journaled on a full disk too,** and a new leader takes a later one from a full follower whose log matches its own.

Raising the high watermark to what the ISR has in common, without their stamps, would need no room at all. It is not safe: a disk that is rolled back
to a later stamp could win an election without those records. That is figure 8 of the Raft paper.

## In the simulator

In 4% of the seeds, four to six brokers hold 3 MB each and have 0.4 to 3 MB to spare. One is away long enough to be rebuilt, and crashes, cuts, drains and
reassignments follow, while clients write too little to matter. No disk may become full. Then producers fill the disks, and some brokers restart. All that was acknowledged
must be read, and a shorter retention must bring writes back. In every seed, a copy that is in sync may go only once the copy that takes its place is in sync.

With the rule of room and the sessions of full followers in place, 43 of the first 400 such runs failed.

| What it found | Now |
|---|---|
| One turn could take in more than the margin, since fullness was looked at between turns. The journal and the segments then both waited for room, for good. | Each batch must fit, on a leader and on a follower. |
| A compaction pass never measured the disk, so "it stops before it fills the disk" went by an old figure. Freeing shared files after a move was called off filled it. | Each slice measures, and a copy leaves a second margin. |
| When the journal took from the reserve, the store went on counting that room. | The write reports it. |
| Most of the 43 were the simulator's own: a power cut brought back removed files whose room had been used again. | On a disk with a size, a removal is durable. |

The second and third were mended together, so we do not know that each was needed. Later runs found more:

| What it found | Now |
|---|---|
| With `min.insync.replicas=3`, a leader kept a full follower in the ISR, since dropping it would bring no write back. But it held the high watermark below the epoch's start. | A full follower is dropped if two replicas remain. |
| In 2 of 1,500 runs a move filled a disk after all. The journal and the reserve grew with its burst, after the broker had stopped it. | The room that is left allows for their growth. |
| The same once more, by one large batch. | The batch itself is allowed for. |
| Only the last leader, now full and out of the ISR, knew how much had been acknowledged. | It says so as it leaves its session. |

After those, 1,500 fresh runs of this kind passed. Two of them ended in the first limit below, which the check excuses and counts.

**A wrong guess.** We took the log start inside a segment to be what frees full disks. But its planted bug passed the seeds for two minutes, and two scripts. While
the replicas are trusted, a leader that is stuck resigns in favour of the shorter log, and that frees them too, some seconds later. The rule is needed only after a restart.

**Seed 7103857 of a6a1108.** A new disk filled before the journal's first frame was synced. A stuck journal asks for a checkpoint, which began by writing a segment, and
the power failed. Recovery found a segment with neither a frame nor a checkpoint, which is how a store looks that has lost both. So it counted as another disk,
and its single copies raised an alarm. No segment is now written before the first frame.

## The overhang

**Seed 9504672 of 012eb55** had no restart in it. A full leader handed over to a replica that held two more batches than the third, which was full too, and needed. Every
acknowledged record could be read. But the high watermark never reached the epoch's start, so the latest offset was refused for good. In seeds 12021852 and 12022469 of 77ebcb7
both replicas restarted four seconds after the last acknowledgement, and acknowledged records stayed hidden. That was the limit that we knew, and it had the same cause: an end of the leader's
log that can never be committed was left lying there.
We call it the overhang (`replication/src/leader/overhang.rs`).

- **A leader cuts an overhang that no leader can have committed.** That is so of its own records above the high watermark, and of whatever a trusted follower lacks. Once a full
  follower has kept it waiting for 250 ms and cannot be dropped, it asks for a new epoch, and cuts as the old one ends. A later restart then finds nothing in doubt.
- **A new leader takes the metadata's word that a follower is full,** until the follower speaks. Otherwise each new epoch takes a few writes, and needs another.
- **A leader journals its high watermark within a second,** also while an overhang keeps its log from being quiet. It did so only if its own disk was full.
- **If both restart before the cut, the follower skips the overhang once it has expired.** It starts afresh behind it, which frees all that it holds and needs no room. Before, it
  could delete only up to the high watermark, and one record beyond that kept its whole segment.

| Option | Why not |
|---|---|
| The leader resigns in favour of the shorter log | A full broker would lead, and the controller hands its leaders straight back. It is no help if the follower has restarted. |
| Cut within the epoch | Another replica may hold the old records under the same stamp, and win an election by its length. |
| Cut after both have restarted too | If the follower came back with an old disk, that destroys acknowledged records. It is the planted bug `overhang-is-cut-on-a-suspects-word`. |
| Punch holes in a segment before the log's start | A scan that starts from a lost point of the index would meet the hole, and report damage. |
| Followers keep room for all that their leaders may have in flight | It would end the limit below. But it takes at least a largest batch for each peer, 300 MB at 300 brokers, and a second window on the path of every write. |
| The leader syncs its high watermark before it acknowledges | It would end the limit too, for a second sync in every write. |

In 1,500 fresh runs on disks that fill, leaders cut 1,259 overhangs. All passed, and none ended in the first limit below, where two of an earlier 1,500 had. The two later seeds pass, and
fail again if only the cutting is taken out. Seed 9504672 takes another course on the new code and passes either way, so a script stands for it. The same holds for seed 12033614 of 77ebcb7, which broke the same demand and was not traced.

**A wrong guess.** We first cut at the end of the follower's log. But a follower whose journal finds no room holds the batch in memory, and seems to lack nothing. A leader now cuts its
own records at the high watermark, wherever the follower ends.

## Limits

- If both replicas restart before an overhang is cut, their disks look just as they would if it had been acknowledged and the follower's disk were old. That takes a restart within
  about half a second of the disk filling, or while the follower or the controller is away. Records up to the journaled high watermark are read, but the latest offset is refused. If the
  replicas were killed within a second of the last acknowledgement, the last records may stay hidden too. Room on that disk ends it, and so does a retention by which the overhang has expired.
- A disk that has taken over copies fills sooner as they grow. The rule leaves room for new writes, and cannot know how many will come.
- A rebuild that a partition needs in order to take writes at all gets no more room than any other.
- The forecast places copies first come, first served, so with a few very large partitions it can be wrong either way.
- New partitions are placed without regard to room.
