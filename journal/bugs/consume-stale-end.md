# consume-stale-end

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Given a replaced leader, `shoal consume` believed a fetch's high watermark, printed 100 of 150 records, and exited with 0.
The rule of [consume-skips-partitions](consume-skips-partitions.md) mends it. The case failed before the fix, and holds with it.
