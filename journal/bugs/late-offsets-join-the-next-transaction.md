# late-offsets-join-the-next-transaction

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `late-offsets-join-the-next-transaction` a TxnOffsetCommit of the explicit flow is given up, and its transaction aborted. It arrives in the next one, and counts.

**The cause.** The group's coordinator went only by the order of connections, and had seen no newer one.

**The fix.** It notes each abort. Offsets over an older connection then wait until their client is shown to be there (`crates/api/src/transactions/late.rs`). If the aborted transaction's offsets never came,
that connection is closed instead, which holds at a proxy too. KafkaJS is only probed, since it repeats nothing after a close.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** A round trip or a new connection after an abort, and a round trip if such a request is its connection's first.

A proxy that opens its connection for the late request after the abort needed [a later fix](late-abort-through-haproxy-tears-a-confirmed-commit.md).
