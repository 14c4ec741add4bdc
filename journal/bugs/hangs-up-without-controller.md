# hangs-up-without-controller

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, with the audit.

A restarted broker that had found no controller yet closed the connection on a write or a read, where the requirements promise a retriable
Kafka error. An independent check found this with the audit's check of refusals.

A broker that has not registered has no metadata that it may answer from, so it closed the connection on everything. It now answers
Produce, Fetch and ListOffsets with NOT_LEADER_OR_FOLLOWER (`Handler::turn_away`), as a broker that is cut off does. It still hangs up
on ApiVersions, Metadata and whatever else another broker can answer, since nothing else makes a stock client ask elsewhere. So a stock
client, which begins with ApiVersions, still sees such a broker as one that is down. It also hangs up on a write of over 4 MiB from a user whom ACLs bind, since it knows of no rights yet.

`refusals::a_broker_that_restarts_alone_refuses_writes_and_reads` shows it, and failed without the fix. So does the case
`hangs-up-without-controller`. The fix costs nothing.
