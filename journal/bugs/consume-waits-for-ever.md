# consume-waits-for-ever

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: `shoal consume` never ended if a lone leader's high watermark stayed below the end that it had been told. Every round
was answered, so its patience never ran out.

Patience now counts from the last new record: see [consume-skips-partitions](consume-skips-partitions.md). That case runs the same exit.
This very sequence was not reproduced.
