# unmet-drill-passes-for-a-forgotten-past

**Status:** open, tried. **Kind:** B.

**Feature:** tiering. **Title:** A drill's objects can pass for the cluster's own.

**What is left:** If a cluster has a blackout before it has met a drill's objects in its store, it raises a loss alarm about them. The alarm names both causes, and no record is lost. Where one of its own objects is missing, it reads the drill's, with the drill's outcomes of transactions. If a clone that was never adopted has tiered a topic first, tiering it brings back the records that the clone has uploaded.

**Met:** in rare faults.

**Two histories:** In one, a drill starts from snapshots of the cluster and uploads, and the cluster then has a blackout. In the other, the cluster itself has a blackout and uploads, and its disks are then put back to those snapshots. The disks and the store are the same in both, and in the second the objects are the last copy of acknowledged records.

**Test:** `a_drill_that_is_first_met_after_a_blackout_raises_no_alarm_and_costs_no_record`.

**Found by:** an independent check of 0.4.0, as the rest of [clone-at-the-same-addresses-uploads-at-first](clone-at-the-same-addresses-uploads-at-first.md).

A cluster meets a drill's [timeline](../timelines.md) when it lists a partition to which the drill has uploaded, as each upload does, and when it is claimed.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. Serve no unknown timeline until an operator claims it.

**What was tried.** Just that (64b704f81). The 71 scripts of tiers, restores and store owners passed, this one still with its false alarm, which the two histories above force. Of 27 cases of drills and rollbacks, `forgotten-tiering-raises-an-alarm` failed:
after a real rollback those objects are the only copy, and readers got no acknowledged record. And the claim that every blackout asks for takes in a drill's timeline too, so the drill's outcomes are served from then on all the same. It was taken out.

**A fix to try.** Let the metadata record which timeline has uploaded which offsets, and serve no other where that is known.
