# old-mirror-strips-the-promoted-standby

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `old-mirror-strips-the-promoted-standby`: N4, N81. After a forced promotion the first site is founded anew, at its old addresses. The control ends the mirror by hand. On 0.3.0 it says: "the promoted standby has lost its user and ACL: 'There are no users. Make one with `shoal user set NAME`.\n', 'There are no such ACLs. Add one with `shoal acl allow`.\n'"
- `last-step-of-a-move-locks-the-application-out`: N4, M2. Topic t has moved, and a mirror of u still runs. The producer's right on t is taken away at Kafka, as step 6 says. In the control no mirror runs. On 0.3.0 it says: "the application can no longer write to its promoted topic"
- `old-mirror-brings-back-a-deleted-user`: N4, N81. A user and its ACL are deleted at the promoted standby. The first site then gets its power back. On 0.3.0 it says: "the deleted user logs in with its old password, and the ACLs are ['billing', 'yes', 'write', 'topic', 't', '*']"

**The cause.** The plan of rights knew nothing of promotions, or of the source's id.

**The fix.** A mirror ends though its source is away, and copies nothing from a cluster with another id. It changes no ACL that covers a promoted topic. Once a topic of its source is promoted, it only adds those users and other rights that it sees the source gain. Each change of ACLs, users, configs, settings or quotas names the set of promoted topics under which it was planned. The broker, after a read index, refuses it under any other, however long the tool was paused.

**The tests.** The cases, and `crates/api/tests/api/mirrored.rs`.

**The cost.** After the first promotion, changed passwords are copied by hand.
