# dead-letter-is-dated-by-one-clock

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** Dead letters are dated by one clock.

**What is left:** A dead letter is dated by the clock of its queue's leader, even in a topic with LogAppendTime.

**Met:** in rare faults.

**Test:** `dead-letter-is-dated-by-one-clock`.

**Found by:** an independent check of 0.5.0.

**How it showed.** One clock was a year ahead, and so was the letter. It breaks P51.

**The cause,** by reading. `Letters::new` takes the local clock, and `handle_letters` appends without Produce's checks.

**A fix to try.** Use the cluster's date, and the path of any write.
