# commit-of-a-running-group-expires-at-the-standby

**Status:** open, no time. **Kind:** A.

**What is left:** A commit that stands still for `offsets.retention.minutes` expires at the standby, though its group runs.

**Met:** in rare faults.

**Test:** `commit-of-a-running-group-expires-at-the-standby`.

**Found by:** an independent check of 0.3.0.

- `commit-of-a-running-group-expires-at-the-standby`: M6. A running group commits one offset again and again, as in an idle partition, for most of offsets.retention.minutes. In the control the offset rises. On 0.3.0 it says: "the commit is gone 29 s after it was last made, and should last for 120 s"

**Cause.** An unchanged commit is not copied again, and the group has no member here. **Fix.** Let no commit expire in a mirrored topic, and start its age at the promotion.

No fix has been tried.
