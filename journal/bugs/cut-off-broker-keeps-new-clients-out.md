# cut-off-broker-keeps-new-clients-out

**Status:** open, no time. **Kind:** C.

**What is left:** KafkaJS and kafka-go cannot start if the first broker of their list is cut off from the others.

**Met:** in one fault.

**Test:** `cut-off-broker-keeps-new-clients-out`.

**Found by:** an independent check of 0.3.0.

- `cut-off-broker-keeps-new-clients-out`: The first broker of a bootstrap list is cut off from the others, which go on. A new KafkaJS consumer must read. In the control that broker is killed instead. On 0.3.0 it says: "KafkaJS read nothing: ['KafkaJSConnectionClosedError: Closed connection']"

**The cause.** `Api::unless_cut_off` (`api/src/cluster/mod.rs`) closes the connection at ApiVersions, after it was accepted. KafkaJS takes the next seed only on a connection error, and a clean close is none.
kafka-go seems to take the next only if its dial fails.

**A fix.** Stop listening on the client ports while cut off, so that connecting is refused. A reset in place of the close may be enough for KafkaJS.

**The same mistake,** by reading: a restarted broker that has found no controller, and the two closes in `MetadataRequest::handle`.

No fix has been tried.
