# recent-rollback-is-unseen-beside-whole-metadata

**Status:** open, no time. **Kind:** A.

**What is left:** If every copy goes back to a snapshot of the last 21 s, records are gone and the status is Healthy.

**Met:** in rare faults.

**Test:** `recent-rollback-is-unseen-beside-whole-metadata`.

**Found by:** an independent check of 0.3.0.

- `recent-rollback-is-unseen-beside-whole-metadata`: P42. The power fails 5 s after a write. The three copies come back from snapshots, and the five voters have all that they had. On 0.3.0 it says: "it is Healthy, and 100 of 110 acknowledged records are there"

**Cause, and a fix to try:** `GATHER_FOR` in `controller/src/disks.rs`. Record each second.

No fix has been tried.
