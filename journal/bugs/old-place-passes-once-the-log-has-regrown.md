# old-place-passes-once-the-log-has-regrown

**Status:** fixed. **Kind:** A.

**Found by:** reasoning, while [its sibling](restore-in-place-keeps-a-commit-past-the-end.md) was fixed.

**How it showed.** A topic was restored to 100 records, and got 100 more. A member that had kept running then committed its old place of 150 without a leader epoch, and the group missed 50 records. It misses none if that commit comes before the new records.

**The fix.** A restore and a forced promotion open no topic until the operator has confirmed that consumers were started anew, and they remove the groups' members. A commit beyond the copied end is refused if it names a leader epoch of the lost history. See the case `old-place-passes-once-the-log-has-regrown`, and [the choices](../mirror-terms.md). [A position without its epoch](position-without-an-epoch-skips-new-records.md) is a limit.
