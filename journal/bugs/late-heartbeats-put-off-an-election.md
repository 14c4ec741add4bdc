# late-heartbeats-put-off-an-election

**Status:** fixed. **Kind:** E.

**The bug,** never released. If the controller's machine had a long queue when its rack died, the election waited until that queue had drained.

**Found by:** [a run at full size](../full-size-in-turn.md).

**How it showed.** All three surviving voters had found the rack dark after 0.8 s, and elected a controller after 2.8 s. The dead controller's peers had just been waiting 3.1 s for its answers.

**The cause.** The logs do not show it, but the simulator does the same for this reason. Each late heartbeat wins a voter back, and its monitor frees it again every 40 ms only if the controller still answers pings. Otherwise that takes 500 ms, and three voters are seldom free at once.
Late pongs used to count as answers. Since [a dark rack's stragglers are ignored](../dark-racks-under-congestion.md), they did not.

**The fix.** The quick repeats last for as long as the network may hold a packet. On a quick network nothing changes.

**The test.** `heartbeats_that_were_queued_before_a_racks_loss_do_not_put_off_the_election`. Its seven fences took 0.6 to 4.3 s, and now take 0.6 to 1.2. The fix has not run at full size.

**What lost,** on reading. A voter could disregard heartbeats for that long. But it would go on doing so after its monitor had heard the controller again, and so invite needless elections.
