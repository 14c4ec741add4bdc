# odd-answer-to-a-deletion-ends-brokers

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `odd-answer-to-a-deletion-ends-brokers` the answer to DeleteObjects named an empty key, and the leader aborted.

**The cause.** The S3 client panics on a key that it has not sent. A release aborts on any panic, so that cannot be caught.

**The fix.** Objects in S3 are deleted one at a time, and the time limit is for each answer.

**The tests.** The case.

**The cost.** A request for each deleted object.
