# greatest-time-names-a-record-with-another-time

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A committed reader asked for the greatest timestamp, and got an offset with the time of another record.

**The cause.** A search that scans was given the stand-in of an aborted batch, which has its last offset and its greatest time. The fix of [the wait](greatest-time-waits-for-an-open-transaction.md) made that scan common.

**The fix.** A search scans the batches as they are stored, up to the last stable offset. As in Kafka, aborted records count.

**The tests.** The case `greatest-time-names-a-record-with-another-time`, which failed before.

**The cost.** None that a user meets.
