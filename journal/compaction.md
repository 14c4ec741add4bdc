# Compaction in slices, beside the old segments

All of this is reasoning: compaction is tested under faults, but its speed has not been measured.

- **It shares the lane that flushes tails,** so a pass goes one megabyte a job. A thread of its own would cost every idle broker.
- **It writes new files and swaps them in memory.** The old ones go after the next checkpoint. A crash, a truncation or a full disk
  just abandons the pass, so it needs no journal record and no rename. The price is room for a second copy of the log's live records.
- **The map holds whole keys,** up to 16 MB, where Kafka holds their MD5. A collision there deletes another key's last value.
- **A tombstone's life counts from the pass that removed its values,** not from its own timestamp, which the client chooses. The log
  remembers up to 16 such passes. Keeping that time on the segment fails when segments merge: it would be renewed for ever.
  Only the leader's count decides, and its followers [purge when told](deletion.md).
- **Some batches stay even when empty:** the last of a pass, which brings readers and followers to the end, and those that the
  producer state remembers, so that a replica built from this log recognises the same retries.
- **A pass waits until half of the log is new,** as in Kafka, unless the clean part is under a megabyte.
