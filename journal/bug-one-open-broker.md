# one-open-broker

**Status:** partly fixed. **Kind:** D.

**What is left:** An open broker still serves if it started before the cluster had any user or ACL, as when `admin` is the only user. Anyone who reaches it can do anything. Make one ACL, and give all brokers the same flags. `bad_starts::a_broker_that_checks_nobody_in_a_cluster_whose_only_user_is_the_first_administrator` shows it.

One broker that was started without `--sasl` let everyone into a locked cluster, and only warned.

Such a broker now exits before it serves anyone if the cluster has users or ACLs, and says why. `--let-everyone-in` overrides that. The test is `bad_starts::a_broker_that_checks_nobody_in_a_cluster_that_has_acls`.
It has registered by then, so it shows as a dead broker. An open cluster that has users or ACLs needs the flag at its next restart.

Brokers that are already running are not stopped, or no cluster could be locked one restart at a time. To close the rest, a registration would have to say whether its broker checks clients.
