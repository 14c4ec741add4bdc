# lease-outlasts-a-suspension

**Status:** partly fixed. **Kind:** B.

**What is left:** A leader whose machine is stopped together with both of its clocks, as a virtual machine can be, may for 500 ms after it wakes serve records that its successor has deleted, and the old earliest offset. Nothing is lost. Restart the broker of such a machine before it takes clients again. `deletion::a_leader_whose_clocks_both_stood_still_serves_no_deleted_record` is expected to fail.

**Found by:** not recorded. The entry of [expired-records-return](bug-expired-records-return.md) admitted it first.

[The lease for reads](bug-expired-records-return.md) goes by the leader's monotonic clock, which does not count the time for which a machine is suspended. That entry admitted it, but it breaks the promise that no answer depends on
one machine's clock (P22), and no list of bugs had it. In a script, a leader was suspended, its successor acknowledged a DeleteRecords, and the old leader woke and served the record.

A broker now ends all its leases when its wall clock has gained 250 ms on its monotonic clock (`Suspensions` in `replication/src/leader/lease.rs`). That also covers a monotonic clock that merely runs slowly.
`deletion::a_leader_whose_monotonic_clock_stood_still_serves_no_deleted_record` failed without it. No real machine was suspended.

**The attempt that failed.** With a term of zero, every read waits for a confirmation that began after it arrived, and no clock matters. Both scripts then pass. But while one follower is out of reach, each fetch took 200 ms in
the simulator, since it waits for the follower and then for the controller. That holds a consumer to about 10 MB a second, and `replicas::a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted` missed its limit. The other
scripts passed. When all is well, it would cost two messages for each partition and follower in most fetches, which was not measured.

**A second attempt, which is unfinished.** The term was zero again, and a leader whose last renewal the controller had answered asked it at once for the next. Both scripts passed, and so did the one that had missed its limit.
Of the other scripts that were run, three of `deletion` failed, which at that time also failed without the change. Most scripts of slow brokers, stalls, quotas and calm weather were not run to their end, and no seed or real process was.
Nor was the cost measured, which is a round trip to the followers in most fetches. So it was not kept, but nothing has shown that it cannot work.

**Why nothing cheaper will do.** A leader whose clocks all stood still wakes in the very state in which it stopped. Only a message that was sent after a read arrived can tell it otherwise. The other way is for a successor to tell of no deletion
until the old leader has answered, which a dead one never does.

**Cost.** After a wall clock has jumped ahead, the next read of each partition waits for a round trip.
