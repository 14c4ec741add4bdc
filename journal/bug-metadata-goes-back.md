# metadata-goes-back

**Status:** partly fixed. **Kind:** A.

**What is left:** If two or more voters are restored from backups, and every voter that knows better is over 3 s late, decisions are lost, with an alarm only where logs contradict them. Restore no `metadata` folder while any voter has its own. `old_voters_wait_for_a_fifth_that_returns_much_later` shows it.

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
