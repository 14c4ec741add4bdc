# two-histories-still-share-an-epoch

**Status:** partly fixed. **Kind:** B.

**Feature:** disks. **Title:** Two histories can share a leader epoch.

**What is left:** After a restore, a partition can begin an epoch that its lost history had, so that a running consumer misses the truncation. It takes a lost history with a new leader for every 4 s since its last blackout, or a clock that is behind, or, within days of a take-over or a forced leader, chance or another forced leader. Restart the consumers after a restore.

**Met:** in rare faults.

**Test:** `a_restored_cluster_passes_the_epochs_of_a_history_that_has_outrun_the_date`.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [two-histories-one-epoch](two-histories-one-epoch.md). The "once in a thousand" there was the random leap's, which is gone. Brokers tell two histories by their writers, but a client has only the epoch.

**The cause.** An election among restarted replicas takes at least the date, in units of 4 s. A forced leader leaps 11 hours past that, and a take-over over four days. For so long the date did nothing, and every restore from one backup began the same epoch, with certainty.

**The fix.** An epoch that is far ahead goes on to the next that is a multiple of 10,000 from the date (`in_step_with`). Two elections from one backup then differ by the time between them. `two_restores_from_a_backup_whose_epochs_are_ahead_of_the_date_begin_different_epochs` fails without it.

**The cost.** Such an election can skip up to 10,000 epochs. By arithmetic, the later of two restores still lands lower in a share of cases that is their distance over 11 hours. It meets the lost history once in 10,000 times for each epoch that this has had.

**Why the rest stays.** A restored cluster has no input that depends on how many epochs it has lost, so any number that it picks may have been one of them. A finer date would make that rarer, but epochs have 31 bits.
