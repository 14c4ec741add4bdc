# upload-lands-behind-its-deletion

**Status:** open, no time. **Kind:** E.

**What is left:** An upload that DeleteRecords overtakes stays in the store while its partition is idle.

**Met:** in one fault.

**Test:** `upload-lands-behind-its-deletion`.

**Found by:** an independent check of 0.3.0.

- `upload-lands-behind-its-deletion`: Each put takes 4 s. DeleteRecords takes all records while one is on its way, and the partition then is idle. On 0.3.0 it says: "90 s after the start passed it, the store has the object 00000000000000000100-0"

- **Cause.** The sweep runs before the put lands. `Led::needs_sweep` in `tier/src/leading/expiry.rs` is then false until the tier moves or the leader changes.
- **Fix.** Sweep again whenever an upload ends at or before the start. Sweep once more some minutes later, for a deposed leader's.

No fix has been tried.
