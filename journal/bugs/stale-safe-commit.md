# stale-safe-commit

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** An input topic was deleted and made again, or a group was deleted so that it began again, while one mirror ran. Then the output fell behind and the source was lost. After the forced promotion the group went on at 100, with none of its 100 invoices there. For a deleted topic it was a regression; release 0.3.0 fails only for a deleted group.

**The cause.** The mirror kept safe commits by the names of groups and topics, and replaced them only at a horizon. So the old 500 vouched for the new 100.

**The fix.** At each look the mirror forgets every safe or waiting commit that the source no longer lists, that lies beyond the source's newest, or whose topic has another id on either side. The standby's own safe commit may be as stale, if the group went back while the mirror was away. So a commit below the copied one, of which the mirror knows no safe one, is safe only from the log's start.

[A rewind that no look sees](unseen-rewind-passes-for-progress.md) is still open.

**The tests.** The case, `safe-commit-of-a-deleted-group`, `safe-commit-of-a-reset-application` and `safe-commit-of-a-group-that-went-back`.

**The cost.** A group that goes back before its safe commit has none until the next horizon. A forced promotion in that time takes it to the log's start.
