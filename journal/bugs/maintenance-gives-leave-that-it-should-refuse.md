# maintenance-gives-leave-that-it-should-refuse

**Status:** fixed. **Kind:** B.

**Found by:** an independent test of [maintenance](../maintenance.md), before its release.

**How it showed.** One broker's replicas were being moved to its rack mate, which was then given leave too. With both stopped, a topic of two replicas took no write for 19 s. A broker that was down got leave at once, and kept it beside another's.
A voter whose metadata disk hung counted towards the majority.

**The cause.** The rule looked at who holds a partition now, and at who is live.

**The fix.** It also judges where a move will end, and such a move is sent elsewhere. A broker that is down is judged as if it were up. A demoted voter does not count.

**The tests.** `a_broker_at_which_a_needed_replica_arrives_cannot_stop_until_that_goes_elsewhere`, `a_broker_that_is_down_is_refused_beside_another` and `a_demoted_voter_is_no_part_of_the_majority`.
