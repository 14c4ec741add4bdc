# revived-record-tears-a-transaction

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.4.0, in seed 1799529622585 of `0a88f6ce`, one of 6,000 fresh ones.

**How it showed.** A reader was taken past a record of a transaction whose commit had been acknowledged. The partition's leader had aborted it, since the coordinator named no marker for it.

**Cause.** A coordinator grants a producer's *usual* partitions from memory, since any successor sends markers to all of those. That needs every successor's record to list them.

1. Coordinator A drops an unused partition from the list. The record reaches only replica C, and is not committed.
2. B leads. Its log still lists the partition, so it grants it without a write.
3. B goes before C has joined its epoch. C is still in the ISR, and leads. A's record is now committed after all.
4. C commits the transaction, and sends no marker to a partition that is on no list.

This is figure 8 of the Raft paper: a leader that has committed nothing in its own term cannot count on an entry's absence. It takes two changes of leader in a row, and no disk fault.

**Wrong guesses.** The run had a mirror and an upgrade, and neither mattered. Nor did the lowered number of markers that a log remembers, which the abort's number pointed to. Printing the coordinator's state at each load showed it: the third had a record that the second had lacked.

**Options.**

| | Verdict |
|---|---|
| Every coordinator waits until its ISR has joined its epoch, before any answer | Rejected. A lone replica could no longer tell offsets or list transactions, which it may. |
| Write a record for each partition of the topic at each election | Rejected. A rack's loss would write 30 records that most clusters never need. |
| The first grant after a load is written | Chosen. It costs one write for each partition of the topic and election, and only where a transaction runs. |

Groups were read for the same fault. They write every commit, even an unchanged one, so a revived record can only be a late request.

**The tests.** `a_record_that_one_coordinator_lacked_and_the_next_has_tears_no_transaction` failed with the seed's words, and catches the planted `new-coordinator-grants-from-memory`.
