# join-through-a-balancer-forks-the-cluster

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** `--join` was one virtual address. After a blackout broker 1 started first, on a snapshot from when it was alone, and confirmed 50 records. With all three back, nothing could be read.

**The cause.** A lone voter whose disk may be old calls every address that it knows. The virtual one led back to it, and it took its own answer for that address's.

**The fix.** Its own answer counts only if it calls some other address too, if the address is localhost's, or after a verified restart. Without the last, it waited after every clean stop.

**The tests.** `the_only_voter_does_not_take_its_own_answer_for_that_of_all_behind_a_balancer`, and the case `join-through-a-balancer-forks-the-cluster`.

**The cost.** A true cluster of one, whose `--join` is one other address of its own, waits after a reboot, and says to take that address off. Nothing tells it from the old snapshot.

**What was not built.** The check's proposal, to treat such a list as naming no other broker. That broker would take nobody in, so no cluster could ever grow through a balancer.

**What it does not cover.** A list of several addresses that all lead back to the broker.
