# overloaded-proxy

**Status:** fixed. **Kind:** E.

**Found by:** [the tenth of the harder target](../harder-target.md#the-runs-on-separate-machines), on overloaded machines.

**How it showed.** 36 proxies marked a healthy broker down 102 times in one run, and 68 times closed its clients' connections.

**The cause.** The proxy asked for each verdict by a health check, through a port of its own. HAProxy counts a health check that times out as a failure, so an overloaded proxy was a second failure detector after all.

**The fix.** It asks by an agent check, whose failure changes nothing. We had passed those over since they do not speak HTTP. But an agent check sends any text, and heeds only the words that it knows in the first line of
the answer. So it sends an HTTP request, and the proxy words the status line as `410 down` or `200 up`. Brokers did not change.

The case `overloaded-proxy` leaves the proxy no connection to spare for 12 s. Before the fix it cut three connections of three.

**The cost.** Configurations must be made anew. While no broker answers, the last verdict stands, where every broker used to count as up. One answer now decides, where it took two.
