# fetch-session-stands-at-its-gateway

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** After an election with no fault, Java's client 2.0.1, franz-go with the versions of 2.0, and kafka-python 3 with `api_version=(2, 0, 2)` each read nothing more. With 0.5.0 the first two go on, and the third was not tried. The raise to version 13 stopped running consumers likewise, in one run.

**The cause.** The first fetch needs no tunnel, so it opens a session. No fetch of a session is passed on. It gets NOT_LEADER_OR_FOLLOWER, and the metadata names the same broker again.

**The fix.** A client that may use a gateway gets no session, and one from before the raise ends.

**The tests.** The case, and `a_client_that_may_use_a_gateway_has_no_session_which_a_move_would_strand`.
