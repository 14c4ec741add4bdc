# metadata-goes-back

**Status:** partly fixed. **Kind:** A.

**What is left:** If two or more voters are put back from snapshots of their devices, or have their files overwritten in place, and every voter that knows better is over 3 s late, decisions are lost, with an alarm only where logs contradict them. Restore no `metadata` folder while any voter has its own. `old_voters_wait_for_a_fifth_that_returns_much_later` is expected to fail.

Restarted voters count towards a majority plus one, which allows for one old disk. If more have forgotten, the metadata can go back or split, and settings, users and ACLs with it.

**The attempt that failed** was to count restarted voters only if every voter agrees. One dead machine then left a cluster without a controller after every blackout, until a take-over. Three scripts
and a test of the quorum found none within 15 s, for [the reason that holds for partitions](bug-two-old-disks-outvote.md). Nor would it help [if every voter is old](bug-rollback-unseen.md).

**What was done:**

- [Damage is remembered](bug-lone-voter-passes-damage.md), so any number of damaged voters count as one, as empty ones do. Only disks that were restored from a copy are left.
- [Several empty voters ask every broker](bug-old-voters-come-back.md).
- For 3 s after its start, a voter does not win on the word of restarted voters while another is missing. Before, four old disks could win before a fifth that started with them had spoken.
  `old_voters_give_the_fifth_the_time_to_start` in `crates/quorum/tests/cluster/own_word.rs` fails with the planted bug `restarted-voters-do-not-wait`. After a blackout that a voter does not survive, the controller comes up to 3 s later.
- Each run counts its producer ids from a random place, so a registration that is given out twice is unlikely to repeat one. Two runs that give out a thousand each collide once in a million times, by arithmetic.
  `a_registration_that_is_given_out_twice_repeats_no_producer_id` fails with the planted bug `producer-ids-count-from-zero`.
- **A log that was copied knows it.** Each step records when its file was made, which no copy keeps on Linux. Until it has registered, a voter on a copy shares the one place that an election has for a blank voter, unless every voter agrees.
  So voters that were restored by `cp`, `tar` or `rsync` wait for the missing one however long that takes, or for `--take-over`. `voters_whose_files_were_restored_wait_for_a_fifth_that_returns_much_later` fails with the planted bug
  `copied-log-passes-for-its-original`. The case `restored-voters-outvote` lost 100 of 100 records before, and holds. The cost: if several folders are moved at once, every voter must return. It needs a file system that keeps times of birth.

**No fix is possible for the rest.** Let the power fail at some moment, and the fifth voter never return. Or let the cluster decide something more, and four machines then be put back, block for block, to that moment.
The four have the same disks, no memory and the same silence in both. They must come back by themselves in the first, and must not in the second.
