# monitor-hides-a-moved-transactional-group

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A forced promotion can skip a group's work if that group commits at the standby in a transaction without asking for its offsets, after a monitor has asked for them by partition.

**Met:** in rare faults.

**Found by:** a reading of the code.

A safe commit ends only if [the committer's own connection was given it](monitor-makes-a-moved-group-skip-work.md). A transaction's commit does not come over its consumer's connection, so any reader counts for it.
