# standby-compacts-what-the-source-keeps

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** Busy mirrored topics went from `cleanup.policy=compact` to `delete`. Of 12,750 records that were written afterwards, the standby lacked 53, 23 and 56 in three runs, and the promotion ended with 0.

**The cause.** Records flow at once, but configs came only with the next plan, and the copy compacts by itself.

**The fix.** Between reading a piece of a compacted topic and writing it, the mirror asks the source's leader for the policy, `min.compaction.lag.ms` and `delete.retention.ms`. Unless they are those that the copy has been given, the piece is dropped and read again (`mirror/src/cluster/compaction.rs`).

A copy that never compacts would be simpler, but would fill its disks. An offset up to which the mirror lets it compact would take a change of the metadata for each topic every few seconds.

**The tests.** The case, which needs luck, and `standby-compacts-before-it-has-the-new-policy`, which does not.

**The cost.** One more request in each round that has records of a compacted topic. A Shoal confirms its answer with the controller. If such a config changes amid `--once` or a promotion, that fails after 45 s, and must be run again. Each side still compacts earlier records in its own time. See also [stale-plan-compacts-a-copy](stale-plan-compacts-a-copy.md).
