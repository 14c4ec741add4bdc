# one-cut-link-holds-readers-past-the-time-out

**Status:** open, no time. **Kind:** C.

**What is left:** If a coordinator cannot reach one leader, its transaction does not end there, and the status is Healthy.

**Met:** in one fault.

**Test:** `one-cut-link-holds-readers-past-the-time-out`.

**Found by:** an independent check of 0.3.0.

- `one-cut-link-holds-readers-past-the-time-out`: X5. The coordinator and a leader, two brokers of one rack, cannot reach each other. Both reach the four others. An open transaction times out after 10 s. Within 45 s, committed readers must get the plain record that follows it. On 0.3.0 it says: "readers are still held up after 45 s, and the status is `Healthy. Every partition takes writes, and has all its copies.`"

**Cause.** `Replicas::send_transaction` (`replication/src/replicas/transactions.rs`) has only direct paths. Nothing acts on markers that stay unconfirmed.

**Fix.** Send a repeated marker through another broker, such as a follower of the partition. Let the status name markers that are overdue.

No fix has been tried.
