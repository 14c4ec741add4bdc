# old-metadata-serves-deleted-records-from-the-store

**Status:** open, no time. **Kind:** B.

**What is left:** After all metadata has gone back, deleted records are served from the object store again.

**Met:** in rare faults.

**Test:** `old-metadata-serves-deleted-records-from-the-store`.

**Found by:** an independent check of 0.3.0.

- `old-metadata-serves-deleted-records-from-the-store`: P53, N61. DeleteRecords takes five records of a tiered topic. All metadata then goes back, and every log is whole. On 0.3.0 it says: "the deleted records are served again: Healthy. Every partition takes writes, and has all its copies."

**Cause, and a fix to try:** The tier's start goes back with the metadata. Write it to the logs or the store.

No fix has been tried.
