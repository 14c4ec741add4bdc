# slow-broker-fails-readiness

**Status:** fixed. **Kind:** E.

**Found by:** the audit.

**How it showed.** The audit saw this in two runs on three brokers, on a busy machine: twice with seed 520314, and 56 times with seed 520334. While one broker was slow, `/readyz` said `catching_up` on that one and, in the second run, on the other two.

**The causes.** The simulator showed two, with 100 ms of delay at one broker and slow disks at all.

- The slow broker stops being slow by the standard of the others, and serves again on record. It was ready with its copies behind, and was now unready until its leaders had taken it back.
- A trusted follower without a session was dropped after 250 ms. A new link to or from the slow broker takes longer than that, so a healthy follower was dropped.

**The fix.** A broker that was on record as slow stays ready for up to 20 s while it rejoins. A trusted follower gets 1 s to open a session.

**The tests.** `slow_brokers::a_slow_broker_stays_ready_while_it_rejoins` and `no_broker_leaves_an_isr_while_the_links_of_a_slow_one_are_made_anew`. We saw each fail without the fix.
Twenty-four further seeds with random pauses and disk speeds, and six that gave the slow broker every leadership, never made another broker unready.

With 400 ms of delay, slow disks and one reset of its connections, the slow broker was unready for 14 s and another for 1.6 s. One that ran for 20 ms in every 920 was unready for 3 s with no reset.
[Rounds of catching up that a load outran](never-catches-up.md) may be what made it last in the audit, but no run shows that.

**The cost.** A write may wait 1 s, where it waited 250 ms, for a follower whose link has ended and whom the witnesses do not fence sooner.

## With half a second of delay

A trace of 16 seeds showed two drops after each reset. Healthy leaders dropped the slow broker after 1 s, up to 5 s before it was on record as lagging. And the slow broker, as a leader, dropped whichever follower opened its session second.
Both spare the writers a wait, so we did not lengthen the time for a session. The fault was that readiness knew of slowness only from the controller's record, and only the broker's own.

A broker now notes which peers have taken 250 ms or more to answer in the last 20 s. Once it has had all its copies in sync, it stays ready while the only ones behind are led by such peers (`Sample::unready`).
A broker that has restarted, or was fenced, must still catch up first, which is what a rolling restart waits for. `nor_while_those_of_a_much_slower_one_are` was expected to fail, and passes for its 16 seeds.
The audit's run with tens of seconds was never seen again, so we cannot show that this covers it.
