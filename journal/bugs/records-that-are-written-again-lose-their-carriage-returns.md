# records-that-are-written-again-lose-their-carriage-returns

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** A stock producer wrote 100 lines of text that end in a carriage return. They were set aside, and written again as the runbook says. All 100 differ from what was acknowledged. It breaks P79 and P11. The case holds on 0.5.0, and without the carriage returns.

**The cause.** It came with the fix of [produce-writes-no-tombstone-for-a-windows-file](produce-writes-no-tombstone-for-a-windows-file.md). `produce` now strips a carriage return, and says nothing of it. The runbook does not name `--raw`. By reading, a pipe from `shoal consume` does the same, and the first record also loses a byte-order mark.

**The fix.** The runbook and the changelog name `--raw`, and `produce` says when it has dropped carriage returns. The case of this name follows the runbook, so it got that flag too. A script that follows the runbook of 0.5.0 must add it: such a pipe cannot be told from a file of Windows.
