# cut-off-broker-keeps-new-clients-out

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** A new consumer of KafkaJS ended with "Closed connection" if the first broker of its list was cut off from the others.

**The cause.** That broker closed the connection at ApiVersions. KafkaJS takes its next seed only after an error of the connection, and a clean close is none.

**The fix.** The connection is reset there. Later requests still get a clean close, since a reset could cost the answers before them. To stop listening would also shut `shoal status` out of a lone survivor. [kafka-go](cut-off-broker-keeps-kafka-go-out.md) is not helped.

**The tests.** The case `cut-off-broker-keeps-new-clients-out`, which failed before.

**The cost.** None that a user meets.
