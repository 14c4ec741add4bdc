# slow-voters-demote-nobody

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed.** With every turn of the voters taking 350 to 700 ms, a broker that had lost power was never fenced, and one whose journal hung was never demoted.

**The cause.** A witness counts no time in which it was late itself, and a report was good for only 120 ms, since such voters would otherwise fence the living ([starved-voters](../starved-voters.md#voters-whose-every-turn-is-late)).
A witness whose turns were late also held no late work against anybody.

**The fix.** Starved voters now have slower evidence that does not depend on their own speed.

- A second clock runs only as far as a majority of the voters have answered the witness's pings, and by at most 1.5 s a round. A broker that has been silent for 5 s of that clock is condemned.
- A report of up to 4 s ago counts, if it rests on one of the long waits and every voter that has spoken in that time agrees. They must still be a majority, with the controller among them.
- Late turns of its own no longer make a witness excuse the late syncs of another broker's journal.

A witness whose own disk is late still excuses others, since the cause may be shared storage, and demoting most brokers would help nobody.
But it does not excuse the journal of a leader whose in-sync followers are all on time, since they sync the same writes: `lost_leaders::a_leader_whose_disk_crawls_is_demoted_beside_slow_voters_if_its_followers_are_on_time`.

A leader no longer depends on the witnesses for that: it [resigns](slow-and-lossy-leader.md) a partition whose writes are overdue because of its own disk alone.
`droughts::so_is_one_whose_disk_crawls_beside_voters_whose_disks_do` failed without that. The 5 s of the second clock [have since been shortened](starved-failover-is-late.md).

**The tests.** In `starvation.rs`: `starved_voters_replace_and_fence_a_dead_leader`, which was the expected failure and now runs eight seeds, and `a_leader_whose_wal_hangs_is_demoted_although_the_controller_or_every_voter_is_starved`.
We saw both fail without the fix. `starved_voters_fence_nobody_for_a_stall_or_for_a_cut_that_spares_one_of_them` guards the other side. An independent check added stalls 300 ms apart, a cut of UDP and a bare majority, and nobody was fenced wrongly. None of this has run with starved real processes.

**The cost.** Where a whole cluster is short of CPU, a broker that answers nobody for 5 s is now fenced, where it was not.
