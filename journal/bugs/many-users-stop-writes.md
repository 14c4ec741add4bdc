# many-users-stop-writes

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Dozens of hostile users can delay writes by seconds.

**What is left:** Dozens of hostile users who begin together, with requests that are short and yet take long, each get one such request in before another user's write. That can take seconds. Replication goes on between them. `nor_do_they_with_short_requests_that_take_long` is expected to fail.

**Met:** under attack.

**Test:** `nor_do_they_with_short_requests_that_take_long`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Each user's long requests could take a quarter of the data thread, so four users filled each other's pauses, and replication waited for a long request in every turn.

Long requests now also draw on one bucket for all users, which gives them half of the thread (`node/src/scheduler/visit.rs`). `the_long_visits_of_many_tenants_get_half_of_the_thread_together` shows it in the scheduler's model.
Without the fix four users took the whole thread.

At first only a user who had just made a long request waited for that bucket, so fifty who began together took 5 s without a break. Two more rules hold while the bucket is empty:

- A request of over about 16,000 fields waits for it, whoever sends it. The test is `many_tenants_that_begin_together_with_long_lists_…`.
- After a long request no client is served for 5 ms, which gives replication its turns. The test is `many_tenants_that_begin_together_leave_turns_for_replication`.

An independent check broke the first rule: three users whose short requests took long kept the bucket empty, and an honest long list waited for ever. Each user that waits is now given a time, half a second after
the last one given, at which one such request goes in regardless. The check's test, `a_long_list_goes_…`, failed before that.

Both tests above failed without their rule. None of this was tried on real processes.

The rest is what nobody knows beforehand. A short request can have a long answer, or a snappy block, and a user's first one differs in nothing from an honest user's first write until it has been served.

**Cost.** During such a flood, an honest user who makes a request of over 20 ms waits afterwards, on all its connections, for about twice a round of the flood. One of very many fields waits before it goes in, too, for up to half a second for each user that waits so.
