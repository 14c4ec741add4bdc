# expired-records-return

**Status:** partly fixed. **Kind:** B.

**What is left:** A deposed leader that has not heard of it may still give a lower earliest offset, and serve expired records. So may a successor to a client that saw the start only in a fetch's `log_start_offset`. Nothing is lost. `deletion::the_earliest_offset_does_not_go_back_at_a_deposed_leader` shows it, and is expected to fail.

A leader does not wait for an in-sync follower that is down or full before it deletes, and a new leader may have deleted what its followers
have not. If such a follower was elected, the earliest offset went back.

Waiting with the deletion itself was rejected, since deleting is what frees a full disk, and the metadata may be on that disk too. So
records go as before, and only the telling waits (`replication/src/leader/settled_start.rs`). A leader gives the earliest offset, or says
that an offset is before it, only once every follower that counts has synced that start, or the metadata log has it as a floor. It asks for
the floor at once if the follower is down or full, and otherwise after 2 s.

The scripts `deletion::the_earliest_offset_does_not_go_back_with_a_follower_that_was_not_waited_for` and
`nor_when_two_leaders_fail_within_one_deletion` show it, and failed without the fix. The planted bug is `unsettled-start-is-told`.

**Cost.** After an election, those two answers are retriable errors until the followers have synced once. A leader whose in-sync follower is
down needs one metadata record for each new start, and without a controller cannot give them until it has one. Reading from within the log
is not affected.
