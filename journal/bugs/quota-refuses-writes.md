# quota-refuses-writes

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of `cfeff3c`.

Eight producers shared 1 MB a second. Sarama gave up 10,423 of 64,000 records, and librdkafka stored four of eight partitions out of order. Once the shared debt passed half a time-out, writes were refused with a retriable
error. That spends a client's retries, and lets later batches overtake.

**The rule.** Where a write was refused, the scheduler now holds it back, as it already did with `acks=0`. Those that wait for one quota stand in one line (`api/src/quotas/line.rs`), so each waits for at most one write of each other connection.
The debt has the same bound as before, on any number of connections.

| Option that lost, on reasoning | Why |
|---|---|
| Kafka's: take the write, and mute the connection for the whole debt | Each new connection gets a write in, so [the quota can be evaded](quota-evaded.md). |
| Hold back without a line | All wake at once, and the same connection can win every time. |
| Give each write a fixed time when it arrives | The times of clients that hang up are wasted, and their retries push the end of the line out for ever. |
| Still refuse idempotent writes, which cannot be reordered | Sarama's has three retries too. |

**The cost.** A client that has more in flight than its share pays for within its own time-out now times out, as with Kafka, where it used to get quick errors. A held request stays in memory, and asks again four times a second.
[A burst that the disks cannot take](flood-refuses-writes.md) is still refused.

**Tests.** In the case of this name, 45,156 of 64,000 records failed with Sarama's settings, and three of eight logs stepped back with librdkafka's. Now none does, and the rate holds.

**Replaced tests.** Two of `hostile.rs` demanded the refusal. `neither_a_long_time_out_nor_new_connections_nor_silence_lift_a_quota` keeps its load and its bound on what is stored. It now hangs up on a write after 100 ms, and demands that some are
held and none gets an error. `writes_that_are_denied_spend_nobodys_quota` now shows the quota in force by a write that is neither answered nor stored in 2 s.

`quotas::librdkafka_is_held_to_its_quotas` failed with the fix: the rate held (396 of 400 kB a second), but requests timed out. It kept 500 kB in flight, which takes 1.25 s, and allowed no time-out of 1 s. Only the refusals, which librdkafka retried in silence,
could meet both. It became two tests. One keeps every check, with 200 kB in flight. The other keeps the load, the rate and that no record fails, and allows requests to time out. That last point is weaker than before, and is the cost named above.

**What the tests found in the fix.** The second of those then got 323 kB a second, and a recognised retry is since given its price back, which makes it 396. The meter of written bytes then showed 1.37 of the quota in `producers_share_a_quota_however_many_they_are`, since it counted retries that stored nothing. It no longer does. The simulator found [a hang](delay-finer-than-the-clock.md).
