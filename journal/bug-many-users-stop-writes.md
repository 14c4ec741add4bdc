# many-users-stop-writes

**Status:** partly fixed. **Kind:** D.

**What is left:** Dozens of hostile users who begin together can fill every turn of a broker for seconds, until each has had its first long request. Writes wait or fail meanwhile. `many_tenants_that_begin_together_leave_turns_for_replication` is expected to fail.

Each user's long requests could take a quarter of the data thread, so four users filled each other's pauses, and replication waited for a long request in every turn.

Long requests now also draw on one bucket for all users, which gives them half of the thread (`node/src/scheduler/visit.rs`). Only a user who has just made one waits for that bucket, since nobody knows beforehand that a request will be long.
`the_long_visits_of_many_tenants_get_half_of_the_thread_together` shows it in the scheduler's model. Without the fix four users took the whole thread. It was not tried on real processes.

**Cost.** During such a flood, an honest user who makes a request of over 20 ms waits afterwards, on all its connections, for about twice a round of the flood.
