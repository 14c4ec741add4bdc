# demoted-leader-keeps-it

**Status:** open, no time. **Kind:** E.

**What is left:** A demoted leader keeps a partition whose only other in-sync replica has restarted. If it cannot vouch for that one, the partition waits. `open_bugs::demoted_leader_keeps_it` is expected to fail.

Only the leader can show that the restarted replica holds every acknowledged write ([useless-brokers](useless-brokers.md)). No fix was tried in this round.
