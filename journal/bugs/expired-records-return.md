# expired-records-return

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

After a change of leader, records that had expired could be read again, and the earliest offset went back. There were five ways to it.

**A successor that had not deleted.** A leader does not wait for an in-sync follower that is down or full before it deletes, and a new leader
may have deleted what its followers have not. Waiting with the deletion itself was rejected, since deleting is what frees a full disk, and the
metadata may be on that disk too. So only the telling waits (`replication/src/leader/settled_start.rs`). A leader gives the earliest offset, or says
that an offset is before it, only once every follower that counts has synced that start, or the metadata log has it as a floor. It asks for
the floor at once if the follower is down or full, and otherwise after 2 s. The scripts
`deletion::the_earliest_offset_does_not_go_back_with_a_follower_that_was_not_waited_for` and `nor_when_two_leaders_fail_within_one_deletion` show it.

**The start in the answer to a fetch or a write** went out before it was settled. It is now -1 until then
(`deletion::a_fetch_tells_of_no_start_that_a_successor_may_lack`).

**A deposed leader that had not heard of it** served its old records and its old start for as long as it had any peer. A leader now needs a
lease for both (`replication/src/leader/lease.rs`): a confirmation, or a write that was then committed, that began after the read arrived. A
successor tells nobody of a deletion in its first second. `deletion::the_earliest_offset_does_not_go_back_at_a_deposed_leader` and
`a_deposed_leader_serves_no_record_that_its_successor_has_said_is_deleted` show it.

**A deletion that crossed an election.** An independent check broke the lease with this. The leader took a DeleteRecords, the controller elected its successor and then recorded the deletion, and the
old leader acknowledged it before the successor had heard. It now answers NOT_LEADER_OR_FOLLOWER if the epoch has changed by then
(`deletion::a_deletion_that_crosses_an_election_is_not_served_by_the_successor`).

**A start that the leader had not synced itself.** The seeds' new check found this (45000366). The leader's disk hung, its one follower was wiped, and the power failed. The leader's own disk now
counts like a follower's (`deletion::a_start_is_not_told_while_it_is_on_one_disk_alone`), and the earliest offset waits up to 500 ms for all that.

Each of these tests failed without its fix. The consumers of every seed now check that no start goes back, and that no record is served from
before one, except in runs that may lose data. The planted bugs are `unsettled-start-is-told` and `deposed-leader-needs-no-lease`. Scripts catch the second, and 2,000 seeds did not.

At first a lease also covered the reads of the next 500 ms, which saved most of them a round trip. That [rested on a clock](lease-outlasts-a-suspension.md). A fetch that brings no records may still show a deposed leader's old start, as it shows its old high watermark.

**Cost.**

- **A partition cannot be read while an in-sync follower and the controller are both out of reach.** It could before. The leader cannot tell that from being deposed.
- A read that finds records waiting waits for a round trip to the followers, and so does the rest of its fetch. If a
  follower does not answer in 100 ms the controller is asked. If neither answers, the fetch waits for 2.8 s, once.
- In a leader's first second, DeleteRecords waits. So does the earliest offset if it is not 0, and a fetch from before it gets a retriable error.
- A leader whose in-sync follower is down needs one metadata record for each new start.
