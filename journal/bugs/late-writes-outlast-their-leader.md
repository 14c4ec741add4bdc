# late-writes-outlast-their-leader

**Status:** fixed. **Kind:** B.

**Found by:** reading the fix of [redone-write-lets-an-aborted-one-in](redone-write-lets-an-aborted-one-in.md).

**How it showed.** Two aborted writes of the explicit flow arrive late, their leader changes, and the producer redoes only the first. That passed for a retry, so the second was committed.

**The cause.** Only the old leader knew that they had come over another connection.

**The fix.** A leader doubts whatever a producer wrote before its own term, as it does what came over an earlier connection.

**The tests.** `reuse::nor_does_it_at_the_next_leader`.

**The cost.** In the transaction after an abort, a retry at a new leader [waits for those behind it](retry-after-an-earlier-abort-is-refused.md).
