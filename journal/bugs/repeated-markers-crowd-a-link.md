# repeated-markers-crowd-a-link

**Status:** open, no time. **Kind:** E.

**What is left:** If over 256 transactions wait for their markers to commit in one partition, each marker is stored again five times a second. A link that is too slow for that never catches up, and holds up the other partitions on it. Nothing is lost. Spread such producers over more partitions.

**Met:** in overload.

**Found by:** seed 180015760 at `6d6a9fe8`. `transactions::more_markers_are_repeated_than_a_log_remembers` is expected to fail.

A coordinator repeats a marker until it is confirmed, and a log knows a repeat only by the last markers of 256 producers. More than that push each other out. The seed had lowered that number, the time between repeats and the link's window.
Three producers then added 12,000 markers in 90 s, and the follower stayed 900 behind, so every wait for a marker became overdue. With the real values the repeats of 300 producers are about 120 KB a second, by our reckoning.

| Option, none of them built | |
|---|---|
| Forget no marker that has yet to be committed | It removes the cause. But replicas learn of commits at different times, so they would remember different markers. |
| Repeat less and less often | A marker would then be late after a failover. |
