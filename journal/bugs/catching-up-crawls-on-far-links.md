# catching-up-crawls-on-far-links

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the changes for speed. It was never released.

**How it showed.** One of three brokers returned with an empty disk, over idle links whose round trips wandered between 100 and 300 ms. It had copied 80 to 175 MB after 30 s, where 0.5.0 had 250 MB after 14 s. It breaks P115.

**The causes.** A window shrank for any answer that was 75 ms later than its quickest.

- A range that is smaller than a batch is empty, and those set the quickest answer. TCP took three round trips for each batch of 900 KB, so every one was late, and one was in flight at a time. Only a trace showed this.
- Jitter made answers late too. And a burst of late answers cut the window to what was left in flight, which was next to nothing.

**The fix** (`replication/src/catch_up/window.rs`). A large piece is compared with the quickest of its like, up to four round trips. A line whose quickest answer takes over 75 ms may add as much again, up to 150 ms. A late answer leaves what the best recent rate delivers in half of that allowance, as in BBR.
A transfer has one connection for each range in flight, and not four, since TCP starts slowly on one that has idled.

**What failed.** The entry had blamed jitter and slow start, by reading. Mending only those left the case at 119 and 99 MB.

Seconds for 250 MB, in single runs of a debug build on crowded cores. The first two columns are the finder's, until Healthy.

| Round trips | 0.5.0 | Before | Now |
|---|--:|--:|--:|
| 100 to 300 ms | 14 | over 30 | 17, and 16 with batches of 100 KB |
| 80 ms | 12 | 23 | 6 |
| 20 to 200 ms | 15 | 67 | 8 |
| 250 ms | 27 | over 70 | 25 |

**The tests.** The case of this name, `an_empty_range_does_not_make_large_batches_look_late` and `and_one_whose_round_trips_wander`.

**The cost** is on thin links. In `catching-up-buries-live-writes` the copy takes 34 s where it took 46, and the median write 321 ms where it took 114. **That is close to the case's limit of 368,** and we have not found which change does it.
The table is from before the bound of four round trips, without which that case failed once, with 403 ms. With a stricter bound than today's, its first three rows were 26, 8 and 15 s, and that median still 337 ms.
