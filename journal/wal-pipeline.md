# The WAL queues a write, and does not overlap it

**The problem.** One thread copied a frame into aligned blocks, computed its checksum, wrote it, and then waited until the data thread had heard of that and handed out the next.
[In a flood](flood.md) the disk had nothing from it for a quarter of the time.

## What was built

- **A frame of 1 MiB or more is queued behind the one in flight.** A second thread copies it meanwhile, and writes it as soon as the first has been reported. A smaller one waits as before: it is copied in a moment, and later changes would wait behind its sync. So a light broker has one thread and one buffer, as it had.
- **The files' state belongs to a `Writer` on the disk's side:** how far each file is prepared, which name is durable, and the folder's mark. It used to travel with each write and back, which is why there could be only one.
- **A queued write is skipped if the one before it failed.** Otherwise a start would find a frame behind a gap, and take a full disk for a loss.
- **It is timed from the end of the one before it,** so a backlog does not pass for a slow disk.

The format and the order on the disk are those of 0.4.0, so it needs no cluster version. By itself it gave [a flood in memory](flood.md#what-each-change-gained) 13 to 28% more.

## Why two frames are never on their way together

We set out to have several in flight, and gave that up before building it.

A start tells damage from a torn write by one rule: any block of a later frame proves that the earlier one was synced. With several in flight, each frame would have to say how many were synced when it left. That fits in its header.
But then frames 7, 8 and 9 can all be acknowledged while the disk says only that 6 was synced. Damage to 7 would pass for a power cut, and silently cost all three. Today only the last frame can pass for torn.

To be as strict, 8 may be acknowledged only once something that was written after 7's sync is synced too. **That is the same wait as writing 8 after 7.** So overlap cannot shorten a write's wait, and can only fill the gap between two frames.

That gap is small. The kernel cuts a frame of 8 MB into many requests, which are in flight together, and the next frame follows after one waking of a thread. On our disk, three `fio` writers with one write of 8 MB in flight each synced 3,400 to 3,900 MB a second,
and with three or four smaller ones in flight each, 3,000 to 3,700. That disk seems to serve one request at a time, so it cannot show what a cloud volume would gain. *By arithmetic,* one of 1,000 MB a second and 1 ms is busy eight ninths of the time.
If that ninth is ever wanted, it needs the new header, a commit record for each overlapped frame, and a cluster version.

## Also weighed

| Option | |
|---|---|
| A job that only copies, and a second that writes | Each frame would pass the data thread twice, and the disk would still wait for its turn. |
| Writing batches from where they arrived | A direct write needs aligned memory, and [every block begins with the frame's header](write-ahead-log.md). The one copy is 9% of a flooded broker's CPU. |
| Zeros ahead of small frames in shared files | Built in `c4b54f07` for a layout that keeps every frame, and never measured. The layout that was chosen keeps no small frame, so it went again. |
| Queueing any frame that is closed | We did at first. A checkpoint closes small ones, and may overtake them. With syncs of 2.5 s the needless write delayed the next, and `write_stalls::but_no_leader_moves_when_every_disk_crawls` failed. |

## For several deciders

This was the interface that we proposed. [What was built](stores-on-one-wal.md) has its parts and its checkpoints, but a lock in place of its messages.

| | |
|---|---|
| In | `Part { source, payload, last: Lsn, weight, needs_commit_record, version }`. Each decider encodes its own changes into an owned `Payload`, counts its own `Lsn`s, and sends a part at the end of a turn. |
| Framing | The WAL joins all parts that have come into one frame, by their pieces and with one count of entries. Entries name their partition, so the format stays, and a replay deals them out. Each source's parts keep their order. |
| Out | For each frame and each source in it, `Synced { last: Lsn, frame, spots, buffer }`, in order. `spots` are `Written::spots` of that source's batches, and `buffer` is its payload's memory, for reuse. |
| To all | The backlog's weight, for admission; that the disk is full or has failed; and since when the oldest write has run. |
| Checkpoints | The WAL asks every source to close its part. It answers with the `Mark` behind the last of those, and holds later parts back from that frame. A file is free once every source has saved its logs at that mark. |
| A full disk | The WAL keeps failed frames and tries again. Each source finds its unstored offsets from its own parts, which the WAL lends back. |

A source must send a part only when a frame can take it or it has grown large, or each turn would cost a waking. With one decider the WAL stays a plain call, so that a light broker can still sync in its turn.
