# shared-limits-used-up

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Clients of one user can use up each other's limits.

**What is left:** The clients of one user, and all clients of a broker without logins, can use up the room for groups, fetch sessions and admin requests for each other. Five hostile users leave each other user only its equal part, which is small among thousands. A user who may create topics can stall a broker by making very many. Give each application a user of its own, and rights sparingly. `limits::many_groups_leave_room_for_a_small_one` is expected to fail.

**Met:** under attack.

**Test:** `many_groups_leave_room_for_a_small_one`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

The limits on fetch sessions, on admin requests and on groups were for the whole broker, and the controller took admin requests in the order of their arrival.

Beyond each of the three there is now a reserve of a quarter, for users who hold under a sixteenth (`base/src/shares.rs`). So a cluster with one busy user loses nothing.
At the controller users take turns, and whoever has most is turned away (`controller/src/admin/queue.rs`). The tests are `limits::a_user_who_has_taken_the_room_for_sessions_…`, `limits::a_user_whose_changes_fill_the_room_…`
and `warrants::one_users_backlog_…`. Each failed without its fix.

A second look then found or confirmed three holes.

| Hole | Fix | Test, which failed without it |
|---|---|---|
| Groups had no owner, so one user could keep all others' from growing. | A group belongs to the first user that uses it and is bound by ACLs. Its records say so in a field at their end, so a new coordinator knows too. Older records lack the field, and older brokers skip it. | `limits::many_groups_leave_room_for_a_small_one_of_another_user_…` |
| Five users could take the reserve too. | A second quarter is divided equally among all users that the cluster knows of. | `shares::tests::all_other_users_together_leave_one_its_part` |
| A turn at the controller was one request. So a user with costly ones let another's cheap ones through one at a time, and that other then had most, and was turned away. | A turn is measured in effort. | `warrants::a_costly_request_of_one_user_…` |

**Why the clients of one user cannot be kept apart.** Suppose that some rule always let in one more small group. A greedy client has the same user as a modest one, and can have its address and its client id. It sends the modest
one's request over and over, each time with a new name for the group, and the memory has no bound. To drop an older group in its place would lose committed offsets. Shares by address would help only among clients that differ in that, and were not built.

None of this was tried on real processes. Nothing was done about very many topics.

**Cost.** Up to 208 MiB more for a broker, and five bytes for each committed offset. Requests of different users may be decided in another order than they came in.
