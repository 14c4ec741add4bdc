# broker-exits-for-lost-decisions

**Status:** open, no time. **Kind:** C.

**Feature:** disks. **Title:** A broker exits if the voters have lost metadata that it has applied.

**What is left:** A running broker without a vote exits by itself if the voters have lost decisions that it has applied, so run brokers under a supervisor. It says why, and rejoins with all its records when it is started again.

**Met:** in rare faults.

**Test:** `broker-exits-for-lost-decisions`.

**Found by:** an independent check of [the changed tests](../replaced-tests.md).

**How it showed.** The voters returned from snapshots while a fourth broker was paused. That one ended soon after it was resumed, although no broker is to die by itself (P36).

**The cause.** The exit is [the fix of a worse bug](paused-broker-does-not-follow-voters-that-went-back.md), in which the broker ran on outside the cluster. Its epochs and topic ids in memory are of the lost history, and the voters would trust replicas that they had dropped. Only a new run is rid of both.

**What a fix needs.** The process would have to begin a new run by itself, with new memory and without its memos, as a supervisor's restart does. That was not tried.
