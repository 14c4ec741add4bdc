# late-offsets-join-the-next-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** Delayed offsets of an aborted transaction can count with the next one, so work is skipped.

**Met:** in one fault.

**Test:** `late-offsets-join-the-next-transaction`.

**Found by:** an independent check of 0.3.0.

- `late-offsets-join-the-next-transaction`: The old flow. A TxnOffsetCommit is given up, and its transaction aborted. It arrives in the next one, before that one's own. On 0.3.0 it says: "the aborted transaction's offset 50 is committed"

**Cause:** Three late requests end or join the wrong transaction: one whose proxy connects late, a late TxnOffsetCommit, and a write after an abort with no new epoch. Aborted records or offsets then count. librdkafka has only this flow, and is open to the first two. X2, X3, X6.

**A fix to try:** Use the probe of `crates/api/src/fence.rs` for a transaction's first TxnOffsetCommit and first write on a connection: a closed socket fails it. Fence the epoch at an abort. Offer a setting that refuses this flow. The proxy's case may remain.

No fix has been tried.
