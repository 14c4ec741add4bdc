# commit-after-a-transaction-is-confirmed-and-dropped

**Status:** open, no time. **Kind:** A.

**What is left:** A plain commit just after a transaction's offsets can be confirmed and not stored.

**Met:** in one fault.

**Test:** `commit-after-a-transaction-is-confirmed-and-dropped`.

**Found by:** a second independent check of 0.3.0.

**Promise:** P55 (also P56, N4). **Kind:** loss of a confirmed commit.

**What it takes:** plain use, no fault. One thread of stock librdkafka commits transactions with offsets, and then the next offset by a plain synchronous commit. That succeeds, but the group keeps the transaction's older offset.

**Cause (by reading):** EndTxn is answered before its marker reaches the group. The plain commit waits for a probe, since the previous marker fenced every connection. The marker arrives meanwhile, and `Offsets::commit_pending` (`groups/src/offsets.rs`) stamps the fence with the marker's tick, not the TxnOffsetCommit's. `Offsets::commit` then finds `has_overtaken`, skips the offset, and answers with no error.

**Repeats:** 3 of 3 runs: 3 of 87 and 3 of 179 commits with this case, and 5 of 123 with its draft. An admin's reset in the same place was not lost (0 of 27).

**Control:** 0.2 s between the transaction and the plain commit. It held (one run).
