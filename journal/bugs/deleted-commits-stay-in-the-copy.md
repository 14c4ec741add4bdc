# deleted-commits-stay-in-the-copy

**Status:** open, no time. **Kind:** B.

**What is left:** Commits that are deleted at the source stay in the copy, and `verify` does not tell.

**Met:** in one fault.

**Test:** `deleted-commits-stay-in-the-copy`.

**Found by:** an independent check of 0.3.0.

- `deleted-commits-stay-in-the-copy`: M2, M9. A group is deleted at the source, so that it starts over. The mirror runs all the time. The control seeks to the start. On 0.3.0 it says: "the group gets 100 records at the source and 20 here, and verify said: Compared 100 records and 0 commits in 1 partition of 1 topic. Both sides are equal."

**Cause.** `commits::lacking` and `compare_commits` go only over the source's commits. **Fix.** Delete copied commits that the source lacks, and report them.

No fix has been tried.
