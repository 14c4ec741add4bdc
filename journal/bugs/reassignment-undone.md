# reassignment-undone

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the operator's tools.

**How it showed.** A partition on brokers 1 and 2 was reassigned to 1, 2 and 3. While 3 copied, broker 2 was down for longer than `rebuild.after.ms`, and returned. The partition ended on 1 and 2, and the cluster was Healthy. A drain that was cancelled did the same.

**The cause.** The controller added a stand-in for broker 2 to the move. When that was no longer needed it called off the whole move, with the operator's part of it.

**The fix.** An arrival counts as a stand-in only if it does not join the move of a partition that a person has placed, and ceases to when a person reassigns the partition (`controller/src/repair/recall.rs`). Such a move goes on to its end.

An independent check of this fix found that the whole move was still called off if the stand-in's broker was then lost or drained. Now only the stand-in is taken back, as `room::only_the_rebuild_is_called_off_if_its_broker_is_full_or_lost` demands.
Only the controller's memory said which arrival stood in, so after a change of controller such a loss still called the whole move off. The partition's lineage now says it (`controller/src/reassignment.rs`).
The event also tells whether the whole move is called off, or only the rebuild.

**The tests.** `room::so_does_one_that_a_rebuild_has_joined_or_that_has_taken_a_rebuild_over` was seen to fail without the first fix, and `so_it_is_under_a_new_controller` was the expected failure until the last. The cases are `reassignment-undone` and `reassignment-undone-by-cancel`.

**The cost.** The copy of the broker that was away or draining then moves too, although that is no longer needed. A rebuild that joins an operator's move takes one more record, and the lineage has a new field within format 8.
