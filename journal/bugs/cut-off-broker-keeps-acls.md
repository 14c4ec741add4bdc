# cut-off-broker-keeps-acls

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

**How it showed.** A broker that was cut off from the controller went on serving users by passwords and ACLs that had been taken back.

**Cause.** It cannot tell that from voters that have lost their power, when the partition should go on (P29). This was therefore filed as a limit, until an independent check of 0.3.0 pointed out that the brief
lets writes be refused without a controller.

**Fix.** [A lease on rights](../lease-on-rights.md), as for [deleted-user-reads-behind-a-cut](deleted-user-reads-behind-a-cut.md), which has the tests and the cost.

**The change was confirmed all the same,** which was a wrong answer. It now waits up to 3 s for every live broker, and names those that have not confirmed it (`node/src/control/revocations.rs`). Clients show a message only with an error, but a broker that is merely dead
must not fail every such change. So it is an error only if a named broker may still serve records. `revocations.rs` (scripts) and the cases `old-password-behind-a-cut` and `right-is-removed-behind-a-cut` show it.

**Two scripts were replaced.** `cut_off_broker_keeps_acls` demanded that a login fail 30 s into a cut, and `a_user_logs_in_while_no_voter_is_heard` that the same login pass. No broker could satisfy both.
Their successors in `revocations.rs` demand that a user is served after 95 s, and that after two minutes it gets nothing, on a standing connection or a new one.
