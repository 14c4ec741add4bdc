# quiet-producer-dies-at-a-new-replica

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** After days of silence, a new replica of a compacted partition can end an idempotent producer.

**What is left:** If an idempotent producer has been silent on a compacted partition for one to two days, and a replica that was built since then leads, its next write can get OUT_OF_ORDER_SEQUENCE_NUMBER. That is fatal to librdkafka. Make the producer anew.

**Met:** in one fault.

**Test:** `quiet-producer-dies-at-a-new-replica`.

**Found by:** an independent check of 0.5.0, the second.

**How it shows.** Two producers of librdkafka write to a compacted partition, and both clocks of every broker then advance by 50 hours. Another writer replaces their last values, and the partition moves to other brokers.
The next write of each ends with a fatal OUT_OF_ORDER_SEQUENCE_NUMBER. There is no fault. With 20 hours both go on. That breaks P15, P59 and P114. 0.4.0 has it too.

**The cause.** Compaction keeps a producer's last batches only until that producer expires (`pinned_batches` in `storage/src/log/cleaning.rs`). From then on only the expired ids say that it has written.
A follower is told those only when it starts over, and one whose leader's log begins at offset 0 need not (`must_restart` in `replication/src/leader/sessions.rs`).

- If none of the producer's records is left, the new replica takes it for one that has never written, which must begin at sequence 0.
- If an older one is left, the new replica knows it at that old sequence, and sees a gap.

**A fix to try.** Tell the expired ids at the start of each session. For the second form, also count a producer as unknown if those cover it and compaction has left a gap after its last known batch.
Mend [quiet-producer-loses-confirmed-records](quiet-producer-loses-confirmed-records.md) first, since more producers are then exposed to that.
