# proxy-needs-dns

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the clients, at `d6bdc8e`.

**How it showed.** The proxy had been given the brokers' names. When its name server had been silent for 30 s, it closed every client's connection and took no new one, though the cluster was healthy.

**The cause.** By default HAProxy takes a server down when its name has not resolved for 30 s, and our configuration closes the connections of a server that is down.

**The fix.** `deploy/haproxy-config` keeps the last address for 20 days, which is near the most that HAProxy's timers hold. The case `proxy-needs-dns` failed before that, and holds with it. CI does not run that case, which takes a minute.
It runs `documents::the_proxy_keeps_a_brokers_last_address_whatever_its_name_server_does`, which only reads the configuration, and was seen to fail without those lines.

**The cost.** A name that is withdrawn no longer stops connections to its last address. The cluster's verdict on that broker still does. Configurations must be made anew to gain the fix.

An independent check of the fix found that it only put off a second road: HAProxy's own resolver knows no search domains, so it never follows a name that needs one. The script now refuses a name without a dot.
It cannot see that a name with one is not whole. A whole name of one label, as in Compose, must now end with a dot.
