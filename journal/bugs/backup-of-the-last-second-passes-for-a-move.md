# backup-of-the-last-second-passes-for-a-move

**Status:** open, not reproduced. **Kind:** A.

**Feature:** disks. **Title:** A backup from just before a clean stop passes for a move.

**What is left:** A copy of a folder from the last second before a clean stop passes for the moved folder, though it may lack records.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [copied-logs-pass-for-moved](copied-logs-pass-for-moved.md).
