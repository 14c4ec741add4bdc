# one-open-broker

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

One broker that was started without `--sasl` let everyone into a locked cluster, and only warned.

A broker's greeting now says whether it checks clients. One that does not exits, and says why, if before it serves it meets a peer that does, or finds that the cluster has users or ACLs. `--let-everyone-in` overrides that.
The tests are `bad_starts::a_broker_that_checks_nobody_among_brokers_that_do` and the one after it. A first fix went only by users and ACLs, and an open broker still served a cluster whose only user was `admin`.

A broker that already serves is not stopped, or no cluster could be locked one restart at a time: the cluster is open until the last one has been restarted.
An open broker that crashes during that roll must be given its new flags at once, and unlocking a cluster needs the override. The greeting has one more flag.
