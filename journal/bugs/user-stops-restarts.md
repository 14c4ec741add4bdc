# user-stops-restarts

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** In an open cluster `shoal user set` succeeded, and from then on no broker could start again without a new flag. After a power cut the whole cluster stayed down.

**The cause.** The fix of [one-open-broker](one-open-broker.md) takes users for a sign of a locked cluster, but an open broker could still make one.

**The fix.** An open broker refuses to set a password, as it refuses ACLs. It still deletes one. `bad_starts::an_open_cluster_makes_no_user_that_would_keep_it_from_starting` and the case were seen to fail without that.

**The cost.** Unlike in Kafka, users cannot be made before the cluster is locked. An open cluster that already has a user must delete it, or start with `--let-everyone-in`, as its error says.
The fuzzers' brokers are open, so their new passwords are checked but no longer reach the controller.
