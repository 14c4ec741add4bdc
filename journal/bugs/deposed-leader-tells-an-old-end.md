# deposed-leader-tells-an-old-end

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** A leader was paused behind a cut, and its successor acknowledged ten more records. A fetch at the old end then got no error and the old high watermark. A reader that stops at the end missed those records.

**The cause.** A leader's fetch came to the read barrier only if it had records to give. The simulator's check exempted deposed leaders, and the audit dropped the high watermark of an empty answer.

**The fix.** A fetch at the end passes the barrier with `Claim::Absence`, as at a follower, and is told -1 until then. An answer that only names a preferred replica tells no end. Nor does a new leader that has not settled, even beside records.

**The tests.** The case `deposed-leader-tells-an-old-end`. The simulator's exemption is gone, and the audit judges the end of every empty answer. `records_that_the_follower_lacks_are_neither_shown_nor_out_of_range` demanded an answer in no time from a leader that hears nobody. It now waits 500 ms, and also demands that no end is told.

**What failed.** At first such a fetch waited a whole second past its time, and a script's client gave up. It now waits half of that, and goes without the end.

**The cost.** A fetch that finds nothing asks the other replicas one small question, which all fetches of that turn share. One that may not wait takes a round trip. It was not measured.

**Not done.** No type forces a handler through the barrier: `Replicas::log` and `leading` still give offsets without it. An incremental fetch comes to the barrier only for the partitions that it looks at, and [leaves the others out](deposed-leader-answers-a-session-with-no-news.md) for some seconds.
