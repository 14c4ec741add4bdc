# catching-up-buries-live-writes

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0.

**How it showed.** A broker that had missed 400 MB returned over 50 Mbit/s. Waits grew from 48 ms to seconds, and about 20 writes timed out. It breaks P115.

**The cause.** `Sender::send` always allows 1 MiB for each of up to 16 connections, and `LEAST_RATE` is 16 MiB/s.

**The fix.** A broker's transfers begin with 256 KiB between them, and their ranges and connections grow with the window, which shrinks when answers come late. A round on the link is at most a quarter of what the follower may be owed.
The windows stop yielding while followers get under 1.25 times what they miss. `LEAST_RATE` stays, since on a narrow link the window is the lower bound of the two.

**The tests.** The case of this name, `catching_up_keeps_a_deep_queue_short` and `and_ends_beside_live_writes_that_need_most_of_the_link`.

**What failed.** At first a small round counted 1 KiB for each batch as a large one does, so tiny batches came 64 at a time. And a round that a full disk never confirmed kept its follower from opening a session. Only what is not urgent now obeys the small window. And a batch that was larger than its round counted only as the round.

**The cost.** A transfer on a long line takes about six more round trips to reach its speed. While producers offer more than a link carries, [a follower could stay out](follower-stays-out-while-links-are-full.md).
