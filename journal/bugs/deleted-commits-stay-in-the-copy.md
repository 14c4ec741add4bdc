# deleted-commits-stay-in-the-copy

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `deleted-commits-stay-in-the-copy`: M2, M9. A group is deleted at the source, so that it starts over. The mirror runs all the time. The control seeks to the start. On 0.3.0 it says: "the group gets 100 records at the source and 20 here, and verify said: Compared 100 records and 0 commits in 1 partition of 1 topic. Both sides are equal."

**The cause.** The mirror and `verify` went only over the source's commits.

**The fix.** A copied commit is removed once the source's coordinator, asked by name, says that it has none, and the topic is still there. `verify` reports such ones. A group that has members here, or commits of its own, has moved and keeps all.

**The tests.** The case, which no longer accepts a failed promotion, and `crates/api/tests/api/mirrored.rs`.
