# bad-certificate-yet-healthy

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** `shoal status` said Healthy, and exited with 0, while one broker's certificate had expired, or its `--advertise` was another broker's. No partition that it led took a write.
A rolling restart that waits on that command would have carried the mistake on to the next broker.

**The cause.** The command [knocked](shut-out-yet-healthy.md) with a bare TCP connection, which proves neither that a client can finish TLS nor who is there.

**The fix.** It now also asks each broker with copies for its status, at its advertised address, as a client would. A failure of TLS, a connection that is closed without an answer, and an answer from another broker
each make it say Degraded, and why. A slow answer or a refused login does not. `tls::status_is_not_healthy_while_clients_cannot_believe_a_broker` was seen to fail without the fix. The cases
`expired-certificate-yet-healthy` and `shared-advertise-yet-healthy` failed before it, and hold with it.

**The cost.** A verdict of Healthy now takes a login and a status at every such broker, and up to 2.5 s more if one is slow. That was not measured on a large cluster.
As before, the dashboard and the metrics do not knock, and the cluster moves no leader off such a broker.

An independent check of the fix found Healthy still said of an address that answers with something other than Kafka's protocol. That now counts too, as the case `advertised-http-port-yet-healthy` shows.
It also found a cost: while a cluster is being locked one restart at a time, a command without the new login is told Degraded, since the locked brokers do shut it out. The advice and the guide now say so.
