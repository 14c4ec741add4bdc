# monitor-makes-a-promotion-refuse

**Status:** open, no time. **Kind:** E.

**What is left:** Once a monitor has asked a standby for a group's commit by partition, a forced promotion can refuse until that group is stopped there, although it would skip no work. Stop it for a moment, and promote again. A monitor that lists all of a group's commits does not cause this.

**Met:** in one fault.

**Test:** `monitor-makes-a-promotion-refuse`, `monitor-makes-a-promotion-refuse-at-a-risen-start`.

**Found by:** the two cases `safe-commit-falls-behind-…`, whose set-up was then [changed](../replaced-tests.md).

**How it showed.** A monitor read a copied commit of 100, whose output had not arrived. The site was lost, and the group began at the standby from its safe commit, 0. The promotion said that it ran beyond its copied output.

**The cause.** A monitor that names a partition sends the same OffsetFetch as a consumer that assigns itself that partition. So the standby notes that the group may have moved, and [since a fix of lost work](monitor-makes-a-moved-group-skip-work.md) no later reader clears that mark.

**What a fix needs.** It must show that nobody went on from the newer offset. The earlier rule, that a reader who is given the safe commit clears the mark, lost work. No other was tried.

**The other tests.** `monitored-commit-falls-behind-the-start` and `monitored-commit-falls-behind-a-start-that-had-to-rise` follow the refusal's advice, and demand that no work is skipped.
