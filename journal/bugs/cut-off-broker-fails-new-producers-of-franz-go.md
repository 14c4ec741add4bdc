# cut-off-broker-fails-new-producers-of-franz-go

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** While a broker was cut off or waited for others, up to a third of 300 new transactional producers of franz-go reported a fatal error. Both cases hold on Kafka.

**The cause.** Such a broker closes the connection, so that the client asks another. Franz-go takes an orderly close in place of a connection's first answer for missing TLS or SASL, and does not retry. It retries after a reset.

**The fix.** Each reason for a close says whether it invites a retry (`api/src/connections/closing.rs`). Such a close is a reset if the client has had no answer but the versions, and may be franz-go. A missing login still ends in order, so that the hint stays true.

**What failed.** At first only connections that had named their software were reset, and 108 of 300 still failed at the waiting broker. After two resets franz-go greets in version 0, which names nothing. So an unanswered greeting is now reset for every client, as it already was behind a cut.

**The tests.** The case, `waiting-broker-fails-new-producers-of-franz-go`, and `a_close_that_franz_go_would_take_for_a_missing_login_is_a_reset`.

**The cost.** None is known. A proxy that turns a reset into an orderly close undoes it.
