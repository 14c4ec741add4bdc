# mirror-status-shows-no-lag-where-the-mirror-has-stopped

**Status:** open, no time. **Kind:** B.

**What is left:** `mirror status` shows no lag for a topic without a copy, or one whose source has lost records.

**Met:** in one fault.

**Test:** `mirror-status-shows-no-lag-where-the-mirror-has-stopped`, `mirror-status-hides-a-topic-without-a-copy`.

**Found by:** an independent check of 0.3.0.

- `mirror-status-shows-no-lag-where-the-mirror-has-stopped`: N84. The source loses a partition's records, and takes new ones that the mirror will never copy. On 0.3.0 it says: "500 records are not copied, and the lags are {'t': 0}"
- `mirror-status-hides-a-topic-without-a-copy`: N84. The mirror has died, and the source takes records in a new topic. In the control it takes them in the old one. On 0.3.0 it says: "1,000 records are not copied, and the lags are {'t': 0}"

**Cause.** `status` in `mirror.rs` turns a negative lag into 0, and lists only the copies. **Fix.** Go by the source's topics, and give such ones a state of their own.

No fix has been tried.
