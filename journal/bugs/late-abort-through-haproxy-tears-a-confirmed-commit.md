# late-abort-through-haproxy-tears-a-confirmed-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** Sarama 1.45's abort stalled for 3 s in a new connection to HAProxy, and was repeated over another. The first then ended the next transaction, whose rest committed with no error. Readers got the credit without the debit.

**The cause.** The coordinator trusted the newest connection, and the proxy answered its probe. But a client without a handshake sends its request before the proxy has connected.

**The fix.** An end, an addition or offsets that may have been sent before their connection opened get COORDINATOR_LOAD_IN_PROGRESS, and count when they come again ([the rules](../repeats-as-proof.md)). So do offsets that follow an abort over an older connection, which used to be only probed.

**The tests.** `an_end_that_is_its_connections_first_request_counts_only_when_it_comes_again`, `an_addition_that_a_proxy_brings_late_opens_no_transaction`, `offsets_that_a_proxy_has_kept_do_not_join_the_next_transaction_though_the_aborted_one_had_others`, and the cases `late-abort-through-haproxy-tears-a-confirmed-commit` and `raw-late-end-commits-the-next-transaction`. The seeds now have a proxy that connects late.

**The cost.** Sarama repeats the first such request of a connection, and every client of the explicit flow its first offsets after an abort. KafkaJS repeats no end. Its commit fails if it is a new connection's first request while the old one is still open at the broker.

**What it does not cover.** [A coordinator that moves away and back](late-end-of-kafkajs-outlasts-its-coordinator.md), or [a producer that has just lost its own connection](renamed-sarama-passes-for-kafkajs.md), for a client that may be KafkaJS.
