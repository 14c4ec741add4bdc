# late-start-aborts-a-later-transaction

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `late-start-aborts-a-later-transaction` an InitProducerId that Java had given up fences the only producer.

**The cause.** Nothing looked at that request's connection.

**The fix.** Its client is probed if a producer has started since the connection was opened, or the coordinator is newer than the connection.
The first form compared the ages of the two connections. It missed a producer that had started over an older one, and it counted a start that was refused.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**Behind a proxy.** One that keeps the socket open passes the probe. So such a start is now also refused once, with COORDINATOR_LOAD_IN_PROGRESS, since nobody repeats what was given up. The test is `nor_does_one_that_a_proxy_has_kept_over_an_open_socket_unless_it_comes_again`.
KafkaJS is only probed, as for its other requests.

**The cost.** Such a start may take 500 ms and one retry longer.
