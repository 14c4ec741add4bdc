# group-stuck-before-its-first-commit

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `group-stuck-before-its-first-commit`, a group with 500 records undone had "read everything" and a lag of 0. So had one whose commit lay past the end, in `commit-past-the-end-counts-as-read`.

**The cause.** Only partitions with a commit were measured, and a negative lag was raised to 0.

**The fix.** A member's partition without a commit counts as unmeasured. Counting it from its start [was wrong](consumer-at-the-end-is-called-stuck.md). A commit past the end has no lag, counts as unmeasured, and is named by `group why` and `group describe`. Such partitions are kept apart from the commits, which mirrors copy.

**The tests.** Both cases. The second now checks the figures too, and not only the words.

**The cost.** A group that has read everything has no known lag while a partition with records lacks a commit.
