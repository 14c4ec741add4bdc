# rebuilt-copy-compacts-a-committed-record-away

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** A rebuilt replica compacts a committed record away.

**What is left:** After a commit's marker was given up in a compacted topic, a replica that is rebuilt slowly can drop that transaction's records.

**Met:** in rare faults.

**Test:** `rebuilt-copy-compacts-a-committed-record-away`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The value was gone once that replica led, and the status was Healthy. It breaks X1, P50, P114.

**The cause,** by reading. `Learnt::note` takes the producer's next abort for that transaction's, and a pass runs before the leader's correction comes.

**A fix to try.** Let no pass run on a state that may yet be corrected.
