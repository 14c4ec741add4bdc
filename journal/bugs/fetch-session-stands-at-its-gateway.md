# fetch-session-stands-at-its-gateway

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** A consumer made for Kafka 2.0 can stop for good when a leader moves.

**What is left:** If its gateway led all that it first fetched, a consumer made for Kafka 2.0 reads no more of a partition that moves, and reports no error. Restart it, or use a newer client or `api_version`.

**Met:** in one fault.

**Test:** `fetch-session-stands-at-its-gateway`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** After an election with no fault, Java's client 2.0.1, franz-go with the versions of 2.0, and kafka-python 3 with `api_version=(2, 0, 2)` each read nothing more. With 0.5.0 the first two go on, and the third was not tried.

**The cause.** The first fetch needs no tunnel, so it opens a session. No fetch of a session is passed on. It gets NOT_LEADER_OR_FOLLOWER, and the metadata names the same broker again.

**A fix to try:** Give no session to a connection that may use a gateway, and end those from before the raise.
