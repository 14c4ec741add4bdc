# new-term-forgets-the-connection-that-kafkajs-has-left

**Status:** fixed. **Kind:** B.

**Found by:** the simulator.

**How it showed.** A producer with KafkaJS's versions gave an EndTxn up, committed over a newer connection, and began its next transaction. Its partition of `__transaction_state` was then reassigned, and kept its leader. The first EndTxn arrived over a socket that a proxy had kept open, and committed the next transaction, which nobody had asked for.

**The cause.** A coordinator refuses a connection that its producer has left, but knew of that only for one term. Any new leader epoch ends a term, as when a replica is moved. All that is left then is a probe, which a proxy answers.

**The fix.** A broker keeps each producer's newest connection from one of its terms to the next. A producer that went on only at another broker is still [the documented limit](../../docs/guides/transactions.md#late-requests) of a proxy that keeps a socket open.

**The tests.** `a_connection_that_kafkajs_has_left_stays_left_in_its_coordinators_next_term_though_a_proxy_keeps_it_open` in `crates/api/tests/api/transaction_coordinator/late.rs`.

**The cost.** A former coordinator keeps 24 bytes for each producer of the explicit flow.
