# shared-limits-used-up

**Status:** partly fixed. **Kind:** D.

**What is left:** A user who may use any group name can keep other groups from growing, and one who may create topics can stall a broker by making very many. Five users together can use up fetch sessions and the room for admin requests. Give rights sparingly. `limits::many_groups_leave_room_for_a_small_one` is expected to fail.

The limits on fetch sessions, on admin requests and on groups were for the whole broker, and the controller took admin requests in the order of their arrival.

Beyond the room for sessions, and that for admin requests, there is now a reserve of a quarter, for users who hold under a sixteenth (`api/src/shares.rs`). So a cluster with one busy user loses nothing.
At the controller users take turns, and whoever has most is turned away (`controller/src/admin/queue.rs`). The tests are `limits::a_user_who_has_taken_the_room_for_sessions_…`, `limits::a_user_whose_changes_fill_the_room_…`
and `warrants::one_users_backlog_…`. Each failed without its fix. None was tried on real processes.

Groups were not mended. Their records do not say whose they are, so a new coordinator could not count them by user.

**Cost.** Up to 40 MiB more for a broker. Requests of different users may be decided in another order than they came in.
