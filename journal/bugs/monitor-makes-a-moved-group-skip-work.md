# monitor-makes-a-moved-group-skip-work

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** A group moved at 100, while its safe commit was 0. A monitor listed its commits while the mirror was away. After the forced promotion it went on at 101, with none of its 100 invoices there.

**The cause.** A group's first own commit ended its safe one unless the group was marked as moved. Any reader that was given the safe commit cleared that mark, and so did a newer copied commit. A group that never asked for its commit never got it.

**The fix.** The burden of proof is reversed. The safe commit stays unless the committer's own connection was given it, and the commit lies before any newer offset that a reader was given. The mark lasts until that offset is safe. A listing of all commits changes nothing. A transaction's commit comes over another connection, so for it [its member's counts](monitor-hides-a-moved-transactional-group.md).

**The tests.** The case, `neither_a_monitor_nor_a_newer_copy_hides_that_a_group_has_moved` and `only_a_consumer_that_was_given_the_safe_commit_ends_it`.

**The cost.** A group that did begin at its safe commit is taken for moved if it reconnects before its first commit, or if a monitor names its partitions. A forced promotion then asks that it stop, and it repeats that work.

**What failed.** The lasting mark at first also voided the safe commit after a promotion by the tool of 0.3.0, which `last-releases-tool-promotes-past-the-safe-commit` caught. Only a group's own commit does that now.
