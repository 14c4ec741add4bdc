# idle-voters-cannot-elect

**Status:** fixed. **Kind:** C.

**The bug,** in 0.5.0. If round trips between brokers took over 500 ms, a lost controller was not replaced, a short cut was never mended, and the status advised `--take-over`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Nine brokers worked well at 550 ms until the controller's rack lost power. No partition took a write for as long as the network was slow. At 450 ms it held. It broke P23, P24 and P91.

**The cause.** Each connect was given up after 500 ms in order to make another, so none could succeed. Standing connections hid that, until they were closed as idle or a cut ended them. Behind that lay more of the kind: a ballot was given up after 150 ms, a first datagram could not be sent again after 1 s, and a fenced broker's probation began anew with each pong that took 500 ms.

**The fix.** A dial begins an attempt every 500 ms, keeps the earlier ones open for 3 s, and takes the first that connects. Voters greet each other with every heartbeat. The quorum's waits grow by the measured round trip. The status advises no take-over from voters that answer pings, nor in the first 15 s without a controller on a slow network. See [slow-networks](../slow-networks.md).

**The test.** The cases `idle-voters-cannot-elect` and `short-cut-is-never-mended` fail on 0.5.0. `round-trips-of-a-second-cost-only-time` has real TLS at 1 s. `the_controllers_rack_is_lost_and_returns` and `a_cut_of_five_seconds_between_all_brokers_is_mended` run round trips of up to 1 s with the five of TLS, and fail with the old rule for connects.

**The cost.** Up to seven sockets for each dead machine that is being dialled, and twelve small messages a second among five voters. A broker that has just started names no take-over for 2.5 s.
