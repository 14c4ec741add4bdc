# long-tail-is-not-calm

**Status:** fixed. **Kind:** E.

**The bug,** in 0.5.0. If a few round trips took far longer than most, the controller changed every half minute or so with no fault.

**Found by:** an independent check of 0.5.0.

**How it showed.** With a median of 60 ms and a p99 of 900, the controller changed 3, 6 and 7 times in 150 s, and up to 4 of 18 partitions lacked a copy. It broke P27.

**The cause.** The monitors' estimate forgot a spike within about ten pings. The quorum's waits were fixed, and the controller held every late answer against the peer.

**The fix.** One [measured round trip](../slow-networks.md) remembers spikes for 30 to 60 s, and expects them where the usual one is over 10 ms. Elections and verdicts wait that much longer, and the controller ignores lateness that it explains.

**The test.** The case `long-tail-is-not-calm` fails on 0.5.0. `a_long_tail_of_round_trips_causes_no_election_and_costs_no_copy` fails if the round trip is taken for zero. `spikes_excuse_the_controller_too_but_its_own_slow_link_does_not` is for a rest that only the case showed.

**The cost.** Where round trips are over 10 ms, or have lately had spikes, a failure is noticed up to 2 s later, and writers bear a slow broker for as long as a spike might last.
