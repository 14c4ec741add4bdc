# slow-and-lossy-leader

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, in the storm.

**How it showed.** An independent check found it at `0272723`, in the storm with seed 610321 on three brokers, on a very busy machine. Each write to the controller's write-ahead log took 400 ms,
and 30% of the packets between it and its peers were dropped. It was said to lag at once, and was replaced as the controller after 6 s. It was demoted only after 18.5 s, and six partitions took no write for 19 s.

**The cause.** Every detector looked at a means, and none at the end. A sync of 400 ms is not late. A link that delivers every three seconds is not lost. A silence of over 1.5 s is taken for a stall, and so is no
evidence of slowness. But a write needs two rounds and is refused after 2.8 s, so together they let none through. The simulator shows this for as long as the fault lasts, with links that deliver in bursts or only trickle.

That this was the storm's cause is inferred. Ten more such waves on real processes did not break the limit even without the fix, and neither does the case `slow-and-lossy-leader`.

**The fix.** A leader now watches the outcome (`replication/src/leader/drought.rs`). If writes are overdue and no new one is acknowledged for 5 s more, it resigns, provided that there is evidence against it:
it is on record as lagging beside prompt peers while its own disk is in time, or its own disk was late while no follower was. The controller does not wait for a lagging broker to repeat that, since its word may get through only now and then.

**The tests.** The first three scripts of `droughts.rs` had no write for 19 to 20 s without the fix, which was all the time that they ran, and have none for 8 to 11 s with it. The fourth demands that no leader moves when every disk crawls.

**Two later fixes.** The record kept the times with which a broker was first found to lag. If its peers were slow then, it never resigned. The record is now renewed, once, when they have become prompt (`membership/src/complaints.rs`).
`droughts::so_is_one_that_was_found_to_lag_while_its_peers_were_slow_too` had no write for all of its 20 s without that.

And a leader with such a drought now puts that on record, whoever is to blame, so that every broker says Failing (`node/src/control/refusals.rs`). That decides nothing. It costs a decision at each end of a drought, and a bit in a byte that was a boolean.
`droughts::any_broker_says_failing_for_as_long_as_a_leader_that_stays_takes_no_write` holds it.

**Attempts that failed.** The leader at first had to have known its controller for 4 s, as for other resignations. With links that deliver in bursts it kept losing that word, and with some dice never resigned.
It was also at first enough to have lagged at some time. When all disks began to crawl together, the leader was then blamed for a moment, and resigned 6 s later.

Even lagging at that very time was too little. It made the fault test `when_every_disk_crawls_no_leader_moves…` fail once, where one broker had taken 2 s and the others 1 s.
So the others must have been prompt, and the leader's own disk must be in time. `droughts::nor_when_the_leaders_crawls_most` failed without that.

An independent check found, by reading, that a leader whose disk had recovered would still resign a quiet partition. It must now still be late, which a unit test holds.

**The cost.** This is a new reason to move a leader. It needs a partition that has acknowledged nothing for nearly 8 s.

**With detection off.** `slow.broker.detection.enable=false` made the controller drop the peers' reports unread, and with them the evidence for this failover. The setting now stops only the reactions that are for speed.
The controller also let a stall of other work, such as reading, hide that evidence. The budget has no say in it. `write_stalls::a_leader_that_takes_no_write_is_replaced_even_if_slow_brokers_are_tolerated` was expected to fail, and passes.
A leader whose peers are as slow stays on purpose, since no other would do better.
