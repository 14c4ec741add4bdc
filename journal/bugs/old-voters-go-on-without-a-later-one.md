# old-voters-go-on-without-a-later-one

**Status:** open, no time. **Kind:** A.

**What is left:** If most disks go back to snapshots, they go on without hearing brokers that know better, and records are deleted or set aside.

**Met:** in rare faults.

**Test:** `old-voters-go-on-without-a-later-one`, `old-replicas-lead-beside-the-new-ones`.

**Found by:** an independent check of 0.3.0.

- `old-voters-go-on-without-a-later-one`: P38, N59. A voter of three dies, and the fourth broker takes its vote. A topic's retention is lifted. After a blackout two voters come back from snapshots, beside the one that had died. The fourth, which has everything, starts a minute later. On 0.3.0 it says: "the confirmed retention is gone, 0 of 100 records are left, and 0 files are set aside: Healthy. Every partition takes writes, and has all its copies."
- `old-replicas-lead-beside-the-new-ones`: P38, P9. A partition moves from three voters to three other brokers. After a blackout the voters come back from snapshots. The new replicas have all their records, and start first. On 0.3.0 it says: "110 records were acknowledged, and offset 100 is given out again: Degraded. Every partition takes writes, but acknowledged records may be lost."

**Cause, and a fix to try:** `quorum/src/consensus` waits only for old voters. Wait for every registered broker.

No fix has been tried.
