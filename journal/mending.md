# Mending damage in place

Damage used to be one offset, which barred all later reads, and the cure was to cut the log there and fetch the rest again. So one
bad bit, or one failed read, put every later record at the mercy of a copy that nobody had read. The rule is now:

**Damage is a set of ranges, whatever error showed it, and is tested again. Sound records are served and never cut. Bytes that may hold
an acknowledged record are kept until a verified copy is synced. A range that no copy can supply raises an alarm.**

- **A scan finds its way past damage** (`storage/src/segment/scan.rs`). A sealed header says where the next batch begins. Without one,
  every byte is tried, since the seal ties a header to its file and position. A stretch that the disk refuses is crossed in leaps that double.
- **A finding is taken back** by any read that verifies those batches. The store reads there again after 0.5 s, and then ever more
  slowly, down to once in 8 s. A checkpoint records only where the first damage began, and a start reads there again.
- **A mend copies one segment** to a new file, with a peer's batches in place of the unreadable ones (`storage/src/mend.rs`). The old file
  goes after the checkpoint that names the new one, as after compaction.
- **Patches pass only within a session that has begun,** in either direction, because that is what shows that two logs have one history. A
  follower whose leader lacks the offsets gets them once the leader has got them from the third replica.
- **Compaction can make a patch wrong.** It may lack a tombstone whose value we hold, or hold a value whose tombstone we have purged
  (`Compacted::with`). Only then is a log still cut, by the old protocol, and it is set aside first.

## What was considered and not built

- Overwriting the bad bytes. That fails for a corrupt file, for a pointer into a shared file, and for a batch that the peer has compacted.
- Splitting the segment around the damage. It would spare the copy, but two segments would share a file.

## Limits

- A mend needs room for its segment, where a cut freed room. On a full disk it waits.
- A range that no copy can supply keeps its segment from being mended, also of other damage. It keeps new replicas from being built, and the
  log from being compacted, until it is deleted. A broker lists at most 16 such ranges.
- Behind a long stretch that the disk refuses, or behind more than 16 MB without a header, the search may leap over some sound batches. A peer supplies those too.
- Of several ranges, a restart remembers only the first. The others are found again by readers or by the scrub.
- A writer who guesses the file and the position of its batch could put a sealed batch inside a record. That would be served only if
  the header of that very batch were damaged.
- The model of the replicas has the cut, but not the mend, which changes neither a log's records nor its stamp.
