# one-cut-link-stops-dead-letters

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** One cut link stops a queue that has dead letters.

**What is left:** If the leaders of a queue and of its dead letters cannot reach each other, no letter is written, and the queue stops at its limit of locks.

**Met:** in one fault.

**Test:** `one-cut-link-stops-dead-letters`.

**Found by:** an independent check of 0.5.0.

**How it showed.** No letter came in 60 s, while both topics took writes and the status was Healthy. It breaks S4.

**The cause,** by reading. `Tenure::write_letters` always uses `Post::direct`.

**A fix to try.** Repeat every question by way of a third broker.
