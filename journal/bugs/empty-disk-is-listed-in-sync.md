# empty-disk-is-listed-in-sync

**Status:** open, no time. **Kind:** B.

**What is left:** With two copies, a replaced disk is listed in sync while it is empty. Go by `shoal status` before you replace the other.

**Met:** in one fault.

**Test:** `empty-disk-is-listed-in-sync`.

**Found by:** an independent check of 0.3.0.

- `empty-disk-is-listed-in-sync`: P16, P59. Both disks under a topic of two copies are replaced in turn. As with Kafka, the operator waits until all are in sync. On 0.3.0 it says: "both copies were listed in sync 0.1 s after the empty start, and the log now ends at 0, not 10000"

- **Trigger:** a disk is replaced under a topic of two copies.
- **Seen:** Metadata, `shoal topic describe` and `shoal topic list` had both copies in sync throughout the rebuild. An operator who waits for that, as with Kafka,
  and then replaces the other disk loses the partition. `shoal status` was right, and the runbook says to wait for it. Topics of three copies were listed rightly.
- **Cause:** the set cannot shrink below two, so the blank replica stays in it as a suspect. `api/src/cluster/metadata.rs` lists every replica that `is_in_sync`.
- **Fix:** leave blank and suspect replicas out of what clients are told. **The same elsewhere (not run):** DescribeTopicPartitions, and the dashboard's page of a topic.

No fix has been tried.
