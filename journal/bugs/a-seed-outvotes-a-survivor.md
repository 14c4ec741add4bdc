# a-seed-outvotes-a-survivor

**Status:** open, no time. **Kind:** A.

**What is left:** One of 100,000 fresh seeds reports that an acknowledged record survived on some disk, but was outvoted by blank or old ones. Another reports a deleted batch that stays in a file. Neither has been traced, so a check may be at fault.

**Met:** in rare faults.

**Found by:** [fresh seeds](../fresh-seeds.md) at `2e6e3dc2`, which has the code of release 0.2.0. They replay there, and may not at a later commit.

| Seed | What it reports |
|---|---|
| 150127680 | **Durability:** the record at offset 1890 of 2-0 "survived, but was outvoted by blank or old disks". |
| 150113309 | Erasure: a segment "keeps a deleted batch" at a negative offset, so perhaps damaged bytes were taken for one. |
| 150126261 | A stall: two suspect replicas have no leader after 90 s without faults. |
| 150133005 | A stall: a reverted run does not exit within 30 s. |

None has a script or an expected failure yet.
