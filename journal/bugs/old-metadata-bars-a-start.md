# old-metadata-bars-a-start

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** A broker was down while a user's topic `__transaction_state` was deleted at version 9, and while the cluster [was raised](../oldest-cluster-version.md). It then refused to start, and told the operator to delete that topic.

**The cause.** It judged by its own metadata, before it had heard any peer.

**The fix.** It waits 2 s for a peer that has been raised, and exits as before if it hears none. Until it has heard one it writes nothing, not even a folder's mark (`server/src/write_hold.rs`). That hold is no timer, so a slow machine cannot write before it exits.

**The tests.** The case `old-metadata-bars-a-start`, which failed before, and `an_obstacle_in_old_metadata_ends_a_broker_only_if_no_peer_has_been_raised`. `raise-keeps-a-users-transaction-topic` shows that a refusal still changes no file.

**The cost.** A refusal comes 2 s later. Such a broker that starts while all others are down exits, and must be started again.
