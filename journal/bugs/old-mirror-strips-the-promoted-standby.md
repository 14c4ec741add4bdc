# old-mirror-strips-the-promoted-standby

**Status:** partly fixed. **Kind:** A.

**What is left:** A mirror that is paused across a promotion can still change ACLs, users and configs once.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0.

- `old-mirror-strips-the-promoted-standby`: N4, N81. After a forced promotion the first site is founded anew, at its old addresses. The control ends the mirror by hand. On 0.3.0 it says: "the promoted standby has lost its user and ACL: 'There are no users. Make one with `shoal user set NAME`.\n', 'There are no such ACLs. Add one with `shoal acl allow`.\n'"
- `last-step-of-a-move-locks-the-application-out`: N4, M2. Topic t has moved, and a mirror of u still runs. The producer's right on t is taken away at Kafka, as step 6 says. In the control no mirror runs. On 0.3.0 it says: "the application can no longer write to its promoted topic"
- `old-mirror-brings-back-a-deleted-user`: N4, N81. A user and its ACL are deleted at the promoted standby. The first site then gets its power back. On 0.3.0 it says: "the deleted user logs in with its old password, and the ACLs are ['billing', 'yes', 'write', 'topic', 't', '*']"

**Cause.** `access::plan` knows nothing of promotions or of `--topics`. `Planner::last_access` is not tied to the source's cluster id. `Mirror::follow` carries a plan out before it looks whether all is promoted.

**Fix.** End if the source's id changes. Change no access once all is promoted. Never change an ACL that covers a promoted topic.

**Elsewhere.** By the code, a second `mirror promote`, or a mirror that a supervisor starts again, also adds revoked rights again.

**Fix:** A mirror ends though its source is away, and copies nothing from a cluster with another id. It changes no ACL that covers a promoted topic. Once a topic of its source is promoted, it only adds those users and other rights that it sees the source gain, and lists the rest, so changed passwords are then copied by hand. This is decided in the tool: the brokers do not yet fence changes of ACLs, users or configs, so a mirror that is paused between a plan and its steps can still carry out that one plan.

The cases above are its tests.
