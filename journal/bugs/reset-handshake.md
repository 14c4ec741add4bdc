# reset-handshake

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A stranger reset its connection just after a TLS 1.2 handshake, and the broker panicked. The handshake's last message stayed unwritten, and was taken off a total
of held bytes to which it had never been added.

[The scheduler](../scheduler.md) removed the cause: `Scheduler::open` counts a connection by the same code as every later change does. The test is
`places::a_connection_that_arrives_with_unwritten_bytes_is_counted_from_the_start`, which failed with that count taken out. The case holds. It cost nothing.
