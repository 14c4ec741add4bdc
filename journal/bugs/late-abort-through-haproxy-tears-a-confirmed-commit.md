# late-abort-through-haproxy-tears-a-confirmed-commit

**Status:** open, no time. **Kind:** A.

**Feature:** transactions. **Title:** A late end tears the next transaction.

**What is left:** Behind a proxy, a given-up EndTxn of a client without a handshake can end its next transaction, whose rest then commits with no error.

**Met:** in rare faults.

**Test:** `late-abort-through-haproxy-tears-a-confirmed-commit`, `raw-late-end-commits-the-next-transaction`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Sarama 1.45's abort stalled for 3 s in a new connection. Readers got the credit without the debit. It breaks X1, X6.

**The cause,** by reading. `Api::passage` trusts the newest connection, and the proxy answers its probe.

**A fix to try.** Never carry out an explicit end that is its connection's first request.
