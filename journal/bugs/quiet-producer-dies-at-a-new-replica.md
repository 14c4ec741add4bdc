# quiet-producer-dies-at-a-new-replica

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0, the second.

**How it shows.** Two producers of librdkafka write to a compacted partition, and both clocks of every broker then advance by 50 hours. Another writer replaces their last values, and the partition moves to other brokers.
The next write of each ends with a fatal OUT_OF_ORDER_SEQUENCE_NUMBER. There is no fault. With 20 hours both go on. That breaks P15, P59 and P114. 0.4.0 has it too.

**The cause.** Compaction keeps a producer's last batches only until that producer expires (`pinned_batches` in `storage/src/log/cleaning.rs`). From then on only the expired ids say that it has written.
A follower is told those only when it starts over, and one whose leader's log begins at offset 0 need not (`must_restart` in `replication/src/leader/sessions.rs`).

- If none of the producer's records is left, the new replica takes it for one that has never written, which must begin at sequence 0.
- If an older one is left, the new replica knows it at that old sequence, and sees a gap.

**The fix.** A log that was copied with gaps may have forgotten any producer that it does not know, or whose last batch lies before a gap and is over a day old. Such a producer goes on [from its earliest batch](quiet-producer-loses-confirmed-records.md). Nothing new is sent or stored.

**The test.** The case of this name.

**The cost.** In such a log, a real gap behind a batch of that age is let through once its client has nothing to fill it with.
