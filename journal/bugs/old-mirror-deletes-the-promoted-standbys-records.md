# old-mirror-deletes-the-promoted-standbys-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `old-mirror-deletes-the-promoted-standbys-records`: N4, M3. The first site is cut off, and goes on writing and expiring. The standby is promoted, and takes writes. Then the link is mended. The control ends the mirror by hand. On 0.3.0 it says: "in turn 0 the promoted standby has 0 of its 110 records, of which it had acknowledged 100 itself"
- `mirror-repeats-a-deletion-after-the-promotion`: N4, M3. A script promotes, and then empties the source. There is no fault. The control waits until the mirror has ended. On 0.3.0 it says: "in turn 0 the promoted topic has 0 of its 100 records"

**Cause.** A promotion fences the mirror's Produce and OffsetCommit, but not its DeleteRecords (`raise_starts` in `cluster/writing.rs`, and `plan` in `api/src/admin/delete_records.rs`).
In the first case `skips::prepare` deletes all that the copy has, before the write that would be refused. The mirror is still alive because `Mirror::look` asks the source first. So it never sees a promotion while the source is away, against N81.

**Fix:** The mirror tags its DeleteRecords, and the leader, after a read index, refuses one unless the topic is mirrored. The mirror asks the target alone whether it is over. A mirror that runs the binary of 0.3.0 sends no tag, and must be restarted with the new one.

The cases above are its tests.
