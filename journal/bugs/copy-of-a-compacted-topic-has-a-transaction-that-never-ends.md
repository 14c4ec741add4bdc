# copy-of-a-compacted-topic-has-a-transaction-that-never-ends

**Status:** open, no time. **Kind:** C.

**What is left:** The copy of a compacted topic with over 256 transactional ids can hold committed readers up for good.

**Met:** in one fault.

**Test:** `copy-of-a-compacted-topic-has-a-transaction-that-never-ends`.

**Found by:** an independent check of 0.3.0.

- `copy-of-a-compacted-topic-has-a-transaction-that-never-ends`: M1, N82. 400 transactional ids have written to a compacted topic before the mirror starts. The control has 200. On 0.3.0 it says: "a reader of committed records gets 20 of 402 keys from the copy, and promote says: error: nothing was promoted: in t-0, the transaction at offset 60 is open only in the copy; delete the copy, and mirror the topic again"

**Cause.** Compaction keeps a producer's emptied last batches, but a log pins only 256 last markers (`pinned_batches` and `is_spent_marker` in `storage`). Fetch sends an empty batch if it is the last of a response.
The copy opens a transaction for it (`SharedTransactions::note`).

**Fix.** Keep a marker while any batch of its transaction stays, empty or not. Or let the mirror clear the flag of an empty batch.

**Elsewhere.** By the code, running groups' commits then wait for ever too.

No fix has been tried.
