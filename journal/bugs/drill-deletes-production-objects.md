# drill-deletes-production-objects

**Status:** open, no time. **Kind:** A.

**What is left:** A cluster that is started from copied folders, with production's `--object-store`, deletes production's objects.

**Met:** in one fault.

**Test:** `drill-deletes-production-objects`.

**Found by:** an independent check of 0.3.0.

- `drill-deletes-production-objects`: The runbook's drill, with production's settings. The drill's copy of a tiered topic is then deleted. On 0.3.0 it says: "production reads 0 of its 100 acknowledged records"

**Cause:** A cluster that is started from copied folders has production's id, topic ids and store marker. Its retention, DeleteRecords or a topic's deletion removes production's objects, which are the only copy. The runbook's drill restores "the settings", says that "the real cluster ignores them", and never names the store.

**A fix to try:** Fence the store. `shoal adopt` without `--moved` gives a new store generation, which reads inherited objects, writes under its own prefix, and deletes none of the inherited until an operator hands the store over. For cloned devices, put the owner's site in the marker and check it before each deletion.

No fix has been tried.
