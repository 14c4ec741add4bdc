# old-disk-forgets-its-promise

**Status:** fixed. **Kind:** B.

**Found by:** the simulator's seeds.

**How it showed.** In the simulator's seed 96003083, at `d8360cb`, a leader served a value whose tombstone the other replica had purged. A consumer could so have kept a deleted key.

**The cause.** Each replica [promises on its disk](compacted-value-returns.md) to serve no such value. One disk was put back to a moment at which it had every record, but not yet that promise. Both replicas restarted, their logs were equal,
and the old one won the election. Only a leader tells of promises, so nothing reminded it.

**The fix.** A log's report now says how far it has promised. Of equal logs, the one that has promised most wins. If a longer log wins that has promised less, the partition's lineage says what it owes,
and it makes that promise as it begins to lead (`recall_promise` in `controller/src/lineages.rs`).

**The tests.** `deletion::nor_does_an_election_beside_an_old_disk_bring_such_a_value_back` failed before the fix. It and the seed passed with the lineage's rule alone, before equal logs were told apart.
The controller's `a_winner_is_bound_to_compact_as_far_as_any_other_had_promised` shows both decisions. No test is left in which such a longer log goes on to lead.

**An attempt that failed.** The report first said how far tombstones had begun to age, which differs from the winner's promise only beside an old disk. But a crash may forget that, and the script and the seed still failed.

**The cost.** A longer log that wins beside a further promise refuses reads from before that offset until it has compacted, also where no disk is old. Reports and lineages have one more field. An override hears no promises.

**What an independent check found,** by reading. It found no lost or uncommitted record. A second fault of a disk undid the fix: the winner crashes before it has synced the promise, and the replica that had made it returns blank or yields for damage.
The next election then erased what the lineage said. Now each election carries it on, as far as its winner's log reaches, and only an override or a take-over ends it.
The controller's `a_promise_that_was_recalled_outlasts_later_elections` failed without that.
