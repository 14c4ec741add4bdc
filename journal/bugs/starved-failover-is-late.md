# starved-failover-is-late

**Status:** partly fixed. **Kind:** E.

**Feature:** failover. **Title:** Failover is late where control threads wait for a core.

**What is left:** Where control threads wait half a second for a core again and again, a broker that cannot hear, or whose disk hangs, leads for 4 to 5 s in the mean, and now and then for more than the 6 s that are promised. Nothing is lost. Give brokers cores of their own. `open_bugs::starved_failover_is_late` is expected to fail.

**Met:** in overload.

**Test:** `starved_failover_is_late`.

**Found by:** a run of the tests.

**How it showed.** The fault test `a_broker_that_sends_but_cannot_hear_is_replaced_within_six_seconds` failed two runs of the suite beside other work, with 7.0 and 8.4 s.
On a quiet machine it takes 3.3 s. In the run of 7.0 s the verdict came after 5.6 s, its commit took 1.1 s, and the news took 0.35 s to reach the test.

**The causes.** The simulator now has such cores: each control thread waits 250 to 500 ms at random, for about half of its time. That gave 5.2 to 8.8 s, and showed five causes.

| Cause | Fix |
|---|---|
| A witness counts no time in which it waited for a core, and its other clock, which runs by the voters' answers, needed 5 s. | That clock now needs 3 s and its own longest step, and at most 5 s. So lateness is forgiven once, and not for each late turn. |
| Reports that were older than 120 ms counted only if all condemned, so the verdict waited for the slowest witness. | A majority is enough, if every other witness at least doubts the broker too. |
| Only 300 ms of the time between two pongs counted towards a stall. | 750 ms count. |
| Complaints of a broker end when it falls silent, so it was found to lag no longer. That entry was in flight just when the fence was due. | A broker that all witnesses doubt is not found cured. |
| A controller whose disks both hung gave up its office only after the long wait, since the journal's stall hid that of the metadata disk. | The metadata disk's job counts by itself, so the election and the wait go on together. |

A sixth showed on real processes, where the test of a hung disk then took 6.03 s with a fifth of a session's weight. Its cause there is inferred. One late sync at a witness started its count of another broker's stall afresh.
A stall of its own now excuses no job that has hung for three times as long. `a_hung_disk_is_found_in_six_seconds_by_monitors_whose_own_syncs_are_late_now_and_then` took 6.9 s without that, and takes 3.2 s.

**The runs.** They are from before the sixth fix. The simulator's figures are of 40 runs each, half of them with the controller as the victim.

| | Before | After |
|---|---|---|
| Simulator, deaf | median 5.8 s, at most 7.6 s | median 4.4 s, at most 5.9 s |
| Simulator, hung disks | median 6.4 s, at most 8.8 s | median 4.8 s, at most 6.4 s |
| The fault test, four at once on three busy cores, 16 failovers | at most 5.0 s | at most 3.8 s |
| The fault test, three at once with a tenth of a session's weight, at a load of 160 to 385 | 8 of 9 failed; at most 10.4 s | 2 of 9 failed; at most 6.7 s |

The last row is far harsher than any run of the suite, and the binaries ran at the same time. What is left there is mostly the commit or the election, each of which needs several turns of three voters.

**The tests.** `starvation::a_deaf_broker_is_soon_replaced_on_busy_cores` and `so_is_one_whose_disks_hang` limit the mean of 16 runs. We saw both fail without the fix.
`stalls_of_two_seconds_move_no_leader_on_busy_cores` guards the other side. The fault test is unchanged.

**Attempts that failed.** In that harsh setting we also changed the control threads' scheduling from outside. A short time slice gained nothing. `nice` -10 helped the failover, but it needs a privilege that the
service's unit does not give, and takes its share from the data threads. We did not try a real-time policy: a flood of the peer port could then stop a broker that has one core.

The four fault tests of `stalls` passed twice each with a fifth of a session's weight, at a load of over 120, so that a stall of 2 s still moved no leader there.

**The cost.** Where a whole cluster is short of CPU, a broker that answers 3 to 4 s later than most voters is now fenced, where it took 5 s. A stall of 2 s of both of the controller's disks causes an election more often, which moves no partition's leader.
