# new-topic-inherits-forgotten-offsets

**Status:** open, no time. **Kind:** B.

**What is left:** After a take-over, a new topic can inherit the commits of a forgotten one, so groups skip its records.

**Met:** in rare faults.

**Test:** `new-topic-inherits-forgotten-offsets`.

**Found by:** an independent check of 0.3.0.

- `new-topic-inherits-forgotten-offsets`: P55, P72. A voter is down while a topic is made and read. Then the power fails, and the four other voters lose their disks. The runbook is followed. A topic of another name is made afterwards, and no group may have an offset in it. On 0.3.0 it says: "6 of 8 groups began to read the new topic at offset 100"

- **Trigger:** the runbook's "A lost majority", as written. The survivor had missed one topic's creation. Any topic is made within ten minutes of the recovery.
- **Seen:** the cluster was Healthy again, and `invoices` was made and filled. Six groups of eight began it at offset 100, which they had committed in `orders`.
  They missed 100 records that were acknowledged after the recovery, with no error.
- **Cause:** offsets are kept by `PartitionId`, with no UUID (`groups/src/offsets.rs`). `Image::leap_past_lost_decisions` in `metadata/src/image.rs` does not leap
  `next_topic`. `Group::sweep` drops the offsets of unknown topics only every 600 s.
- **Fix:** keep the topic's UUID, or the partition's first epoch, with each offset. A leap of `next_topic` alone would make `has_deleted` take forgotten topics for deleted ones.
- **The same elsewhere:** a forgotten `topic grow`. When the topic was grown again, its empty partition had a commit of 100 (one run). No sweep drops that one.
  The state of transactions also names partitions by that id (not run).

No fix has been tried.
