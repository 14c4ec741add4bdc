# kafkajs-cannot-commit-at-a-new-coordinator

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `kafkajs-cannot-commit-at-a-new-coordinator` a commit fails with "Closed connection" after a clean stop of one broker.

**The cause.** A new coordinator closed every older connection that brought a producer's request, and KafkaJS repeats none after a close.

**The fix.** A client that has KafkaJS's version of the request, and has not named its software, is probed instead. All others are still closed, since that holds at a proxy too.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** KafkaJS may wait 500 ms after a move. Its late request is now obeyed after a move if a proxy keeps the socket open for longer than that.
