# abandoned-request

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A request for a retention of 1 s timed out at a frozen broker. It was made elsewhere and undone. Then that broker thawed and applied it.
A closed connection cancelled only writes, and the controller checked no age.

- An admin request waits for an echo ([healthy-from-the-past](healthy-from-the-past.md)), and the scheduler drops it if its client has hung up by then.
- It then carries the controller's time of that echo, as a warrant (`controller/src/admin/warrants.rs`). The controller refuses one of
  another term, one that is 8 s old, and one that would undo a request with a later warrant, even if that request changed nothing.

The case failed before the fix, and holds with it. The scripts are `operators::a_request_whose_client_gave_up_…` and `operators::a_request_that_is_held_up_…`,
with the planted bugs `abandoned-admin-request-goes-in` and `late-errand-undoes-a-later-one`. `warrants::` tests the controller's part.

**Cost.** Of two changes to the same config that cross at different brokers, one may get REQUEST_TIMED_OUT, and so may a request that
meets a change of controller. A broker cannot know that a client has given up while the connection looks open. So a request that the
client's own network delivers late, and well ahead of the close, is still obeyed, as is that of a client which gives up without closing.

An independent check, by reading, noted that a creation which waits for a held name is still carried out if its client hangs up meanwhile, within the warrant's 8 s.
