# nobody-freezes

**Status:** fixed. **Kind:** C, D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A user without rights, or a stranger (`stranger-stalls`), pipelined ApiVersions on thousands of connections, and the broker froze for up to 44 s. It admitted no newly ready client while
the socket threads were behind.

[The scheduler](../scheduler.md) replaced that code, and tells the cost. The tests are `hostile::a_user_without_rights_cannot_freeze_a_broker` and `nor_can_a_stranger`, and the planted bug is
`a-pipeline-freezes-the-broker`. Both cases hold.
