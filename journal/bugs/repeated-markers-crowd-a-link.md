# repeated-markers-crowd-a-link

**Status:** fixed. **Kind:** E.

**Found by:** seed 180015760 at `6d6a9fe8`.

**How it showed.** If over 256 transactions waited for their markers to commit in one partition, each marker was stored again five times a second. A link that was too slow for that never caught up.
The seed had lowered that number, the time between repeats and the link's window. Three producers then added 12,000 markers in 90 s, and the follower stayed 900 behind.

**The cause.** A coordinator repeats a marker until it is confirmed, and a leader knew a repeat only by its log's last markers of 256 producers. More than that pushed each other out.

| Option | Verdict |
|---|---|
| The log forgets no marker that has yet to be committed | Replicas learn of commits at different times, so they would remember different markers. |
| Repeat less and less often | A marker would then be late after a failover, and still be stored again. |
| **The leader remembers each marker until it has confirmed it** | Built, in `api/src/data/transactions/markers.rs`. It is only in memory, and holds for one leader epoch. Safety still rests on the log: while the producer has a transaction open there, only the log is asked. |

**The test** is `transactions::more_markers_are_repeated_than_a_log_remembers`. **The cost** is an entry in a map while a marker waits. Beyond the 256, a new leader stores a marker once more. So did a repeat that crossed its confirmation, which failed the test for a third of its dice. A marker is now remembered for 250 ms longer.
