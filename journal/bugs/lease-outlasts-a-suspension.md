# lease-outlasts-a-suspension

**Status:** fixed. **Kind:** B.

**Found by:** not recorded. The entry of [expired-records-return](expired-records-return.md) admitted it first.

[The lease for reads](expired-records-return.md) went by the leader's monotonic clock, which does not count the time for which a machine is suspended. That entry admitted it, but it broke the promise that no answer depends on
one machine's clock (P22), and no list of bugs had it. In a script, a leader was suspended, its successor acknowledged a DeleteRecords, and the old leader woke and served the record.

**The first fix** ended all leases when the wall clock had gained 250 ms on the monotonic one. A virtual machine can be stopped with both of its clocks, and its leader then still served such records for 500 ms.

**Why nothing cheap will do.** A leader whose clocks all stood still wakes in the very state in which it stopped. Only a message that was sent after a read arrived can tell it otherwise. The other way is for a successor to tell of no deletion
until the old leader has answered, which a dead one never does.

**The fix.** The lease no longer has a term (`replication/src/leader/lease.rs`). Reads, writes and confirmations take their numbers from one counter, and a read is covered only by a confirmation that began after it arrived, or by a write
that was taken after it and then committed. No clock is read. All reads that wait share one renewal. A consumer that waits at the end of the log is covered by the write that it waits for, and a single copy asks nobody.

**The attempt that failed** had only that. While one follower was out of reach, each fetch waited 100 ms for it and then for the controller, and `replicas::a_follower_that_has_only_a_new_leaders_high_watermark_is_not_admitted` missed its limit.
A leader whose last renewal the controller answered now asks it for the next without that wait.

**The tests.** `deletion::a_leader_whose_monotonic_clock_stood_still_serves_no_deleted_record` failed without the first fix, and `a_leader_whose_clocks_both_stood_still_serves_no_deleted_record` was the expected failure until the second.
No real machine was suspended.

**The cost.**

- A fetch that finds records waiting takes a round trip to the in-sync followers, and two small messages for each of them and each such partition. Stock clients ask for 1 MiB of a partition, and often get less.
  So **beside a follower that is 50 ms away, a consumer that is behind reads only about 10 MB a second from a partition.** If more is written, it never catches up, and retention can pass it.
- While an in-sync follower is down or out of reach, each such fetch waits for two looks of replication's timer, which are 25 ms apart, and for the controller. A broker then asks the controller up to 40 times a second.
- Reads stop at once, and not after 500 ms, when such a follower and the controller are both out of reach.

An independent check of the fix measured this with librdkafka, on a busy machine. [The yardstick](../cost-of-the-fixes.md#after-the-lease-lost-its-term) shows no difference in a cluster that is well.

| | Before | With the fix |
|---|--:|--:|
| All well on loopback, with 1 or 6,000 partitions | | No difference |
| One follower 50 ms away, 15 MB written a second, and a consumer that starts 5 s late: its lag in MB, every 5 s | 73, 0, 0, 0, 0 | 72, 113, 147, 189, 219 |
| One follower 80 ms away: seconds to read 100 MB | 0.8, 1.8 | 15.3, 15.8 |
| Two copies, of which the follower is dead and still in sync: seconds to read 100 MB | 1.0, 0.7 | 18.2, 19.0 |
| The same with fetches of 64 KiB: MB a second | 85 | 0.7 |

To ask the controller at once, and whenever a follower is far, would hide most of that wait. It was not tried, since every broker of a cluster that is well could then ask it hundreds of times a second.
[The read barrier](../read-barrier.md) has since replaced the lease, and does that.
