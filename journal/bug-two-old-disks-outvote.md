# two-old-disks-outvote

**Status:** partly fixed. **Kind:** A.

**What is left:** If two copies are rolled back and the third is over 5 s late or is demoted, its records are only set aside. After restoring disks, start the other brokers first. `two_old_disks_do_not_outvote_a_third_copy_that_returns_much_later` shows it.

After a blackout, two restarted copies elect one of themselves. If both disks are old, the third copy's records leave the log.

**The attempt that failed** was to wait for every in-sync replica. The two copies cannot be told from two sound ones beside a broker that is dead for good, so it waits there too. That broke
the first and fourth promises: `two_replicas_are_enough_after_a_blackout` and three more scripts found no leader within 15 s, among them one without a blackout, whose leader was merely useless.
With the same wait among the voters, 5 of 1,000 seeds found none either. Every partition of a machine that does not survive a power cut would be offline until an operator forced it.
No rule can serve both histories, since every broker that runs sees the same in each. Writing each log's end into the metadata would tell them apart, at one commit for each write.

**What was done** is to wait for as long as the fourth promise allows. Two reports used to wait 1 s for a third member that was up, and not at all for one that was fenced, as a broker is that takes
a few seconds longer to start. They now wait 5 s for one that is up, and in the 10 s after a blackout also for one that is fenced.
`two_old_disks_give_a_third_copy_the_time_to_start_after_a_blackout` in `crates/sim/tests/scripts/own_word.rs` fails with the planted bug `election-does-not-wait-for-a-late-third`.

The cost: after a blackout, the partitions of a broker that stays down get their leaders up to 5 s later.
An independent check on real processes, with the leader of five voters staying dark, had its first write after 8.3 s.
