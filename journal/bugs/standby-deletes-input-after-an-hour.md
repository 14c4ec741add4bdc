# standby-deletes-input-after-an-hour

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If a partition has not been copied for an hour, a standby repeats deletions of input whose output it lacks, and a forced promotion does not do that work again.

**Met:** in rare faults.

**Found by:** reasoning, while [its sibling](standby-deletes-input-whose-output-it-lacks.md) was fixed.

The mirror warns from 30 s on. A mirrored topic has no retention of its own, so to wait for ever would fill the standby's disks.
