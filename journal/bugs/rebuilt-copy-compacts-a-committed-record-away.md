# rebuilt-copy-compacts-a-committed-record-away

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A commit's marker was given up in a compacted topic, and its producer's next transaction aborted. A replica was rebuilt in 10 s, and led. The committed value was gone, and the status was Healthy.

**The cause.** The new replica took the abort for the first transaction's. Its leader corrects that at the transfer's end, but a pass had dropped the records by then. Nothing tied a pass to the state that it judged by, and a list in `Store::record` that named the changes which end a transfer lacked three.

**The fix.** `storage/src/log/derived.rs` has the one step by which a log, a replay and a transfer learn from a batch. A follower that holds offsets past a given-up one begins no pass until it has been corrected that far, or vouched for. A correction that changes an outcome ends the running pass, which `finish_pass` asserts. `Change::alters_derived` is an exhaustive match.

**The tests.** `no_pass_begins_in_a_copy_that_may_have_missed_a_marker_until_it_is_corrected`, `a_correction_ends_the_pass_that_began_before_it`, `a_correction_ends_the_transfer_that_would_undo_it`, and the case `rebuilt-copy-compacts-a-committed-record-away`. The seeds now slow half of the rebuilds that follow a loss.

**The cost.** Such a replica is compacted only after its transfer, and after a restart only once it has a leader.

**What was not built.** No transfer across a given-up offset. That is simpler, but rebuilds a whole log by batches, and leaves the moment between those and their correction. Nor is the derived state one owned value: it borrows its parts, since the stored forms of a log and a transfer have them in different places. Nothing finds the replicas that an earlier release has compacted wrongly.
