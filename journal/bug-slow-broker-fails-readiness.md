# slow-broker-fails-readiness

**Status:** partly fixed. **Kind:** E.

**What is left:** In one run `/readyz` failed for tens of seconds on the two brokers beside a slow one, and the causes that we found explain only a second of that. Nothing is lost. Do not restart a broker for failing `/readyz`. No test is marked for this, since we could not make it happen again.

**Found by:** the audit.

**How it showed.** The audit saw this in two runs on three brokers, on a busy machine: twice with seed 520314, and 56 times with seed 520334. While one broker was slow, `/readyz` said `catching_up` on that one and, in the second run, on the other two.

**The causes.** The simulator showed two, with 100 ms of delay at one broker and slow disks at all.

- The slow broker stops being slow by the standard of the others, and serves again on record. It was ready with its copies behind, and was now unready until its leaders had taken it back.
- A trusted follower without a session was dropped after 250 ms. A new link to or from the slow broker takes longer than that, so a healthy follower was dropped.

**The fix.** A broker that was on record as slow stays ready for up to 20 s while it rejoins. A trusted follower gets 1 s to open a session.

**The tests.** `slow_brokers::a_slow_broker_stays_ready_while_it_rejoins` and `no_broker_leaves_an_isr_while_the_links_of_a_slow_one_are_made_anew`. We saw each fail without the fix.
Twenty-four further seeds with random pauses and disk speeds, and six that gave the slow broker every leadership, never made another broker unready.

**The cost.** A write may wait 1 s, where it waited 250 ms, for a follower whose link has ended and whom the witnesses do not fence sooner.
