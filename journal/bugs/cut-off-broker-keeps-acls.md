# cut-off-broker-keeps-acls

**Status:** open, no time. **Kind:** D.

**What is left:** A broker that is cut off from the controller goes on admitting users, and serving them, by passwords and ACLs that were taken back meanwhile. The answer to such a change names the brokers that have not heard of it: stop those. `writes.need.controller` stops their writes.

**Met:** in one fault.

**Test:** `cut_off_broker_keeps_acls`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Take two runs, in which three brokers hold a partition and hear nothing more from any voter. In the first, the voters have lost their power. In the second, they are cut off, and delete a user.
The three brokers get the same messages in both, for as long as it lasts. In the first, the requirements want the partition to go on (P29), and so they must serve that user. In the second they must not.
`open_bugs::a_user_logs_in_while_no_voter_is_heard` demands the first.

An independent check read this again once reads had a lease, and agreed. That lease is renewed by the partition's in-sync set, which in both runs is the three brokers, so it tells them nothing of the voters.
Refusing only new logins there would leave the deleted user's standing connections, and would stop an honest client that reconnects in the first run.

A lease on the rights would decide for the second run, and end all reading and writing some seconds into every outage of the controller. Making the deletion wait for every broker would take no right away sooner,
and would let one dead broker block it. The promise is that a change holds on a broker once it hears of it (P86). What a cut-off broker cannot do is [change the cluster](revoked-admin.md), or [describe old rights](stale-descriptions.md).

**The change was confirmed all the same,** which was a wrong answer. It now waits up to 3 s for every live broker, and names those that have not confirmed it (`node/src/control/revocations.rs`). Clients show a message only with an error, but a broker that is merely dead
must not fail every such change. So it is an error only if a named broker may still serve records. `revocations.rs` (scripts) and the cases `old-password-behind-a-cut` and `right-is-removed-behind-a-cut` show it.

`open_bugs::cut_off_broker_keeps_acls` plays the second run, and is expected to fail.

This was filed as a limit. An independent check of 0.3.0 showed that it can be fixed or narrowed, at the price of a wait, an error or a new format.
