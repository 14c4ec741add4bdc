# mirror-drains-its-stage-over-a-hole

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** After a forced leader at a standby, the mirror can leave a hole in a transactional copy, and even a planned promotion succeeds. The copy had 0 of 11 records, and the source was closed. It broke M2, Q36.

**The cause.** A hole was known by the stage's start, which is 0 until its first trim, wherever its first batch lies.

**The fix.** If a copy has had a forced leader since its last cut, its stage's next batch must begin at its end (`Staged::end_of_hole`). Otherwise the mirror stops there, no cut comes, and the status names the partition. To trim each stage with its first write was turned down: a kill can come between the two.

**The tests.** The case.

**The cost.** Such a copy must be deleted, and is then made again.
