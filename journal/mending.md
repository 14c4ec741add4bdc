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
- **What no copy has becomes a hole,** if its segment has other damage to mend. The new file has zeros there, so every scan finds it damaged
  again, and the old bytes are kept in a file that ends in `.damaged`.
- **Compaction can make a patch wrong.** It may lack a tombstone whose value we hold, or hold a value whose tombstone we have purged
  (`Compacted::with`). Only then is a log still cut, by the old protocol, and it is set aside first.

## What was considered and not built

- Overwriting the bad bytes. That fails for a corrupt file, for a pointer into a shared file, and for a batch that the peer has compacted.
- Splitting the segment around the damage. It would spare the copy, but two segments would share a file.

## An independent check

It ran scripts in the simulator, and read the code. It could not break sessions of another history, a cut or a deletion during a mend, or a crash before the checkpoint. It found:

- One lost record kept all later damage in its segment from being mended, for good. Hence the holes.
- If one copy had lost a whole segment and the other one record of it, the alarm named the whole segment, and the wrong copy led. A peer now says how much it lacks.
  Both have scripts in `damage.rs`, which are that check's own with assertions added.
- On a slow link a patch would be asked for every second, without bound. The wait now doubles, up to 32 s. No test shows that.
- The first three limits below, and [a fourth](bugs/lost-record-strands-new-copies.md).

## Limits

- A compacted log that must be cut is set aside first, which waits while its disk refuses a read. An operator ends that by moving the file away.
- While a replica is down, no alarm is raised, since it may have the records. The status shows the damage meanwhile.
- A mend needs room for its segment, where a cut freed room. On a full disk it waits.
- A range that no copy can supply and that the disk refuses to read keeps its segment from being mended, since its bytes cannot be kept.
- A range that no copy can supply keeps [new replicas from being built](bugs/lost-record-strands-new-copies.md), and the
  log from being compacted, until it is deleted or given up. A broker lists at most 16 such ranges.
- Behind a long stretch that the disk refuses, or behind more than 16 MB without a header, the search may leap over some sound batches. A peer supplies those too.
- Of several ranges, a restart remembers only the first. The others are found again by readers or by the scrub.
- A writer who guesses the file and the position of its batch could put a sealed batch inside a record. That would be served only if
  the header of that very batch were damaged.
- The model of the replicas has the cut, but not the mend, which changes neither a log's records nor its stamp.
