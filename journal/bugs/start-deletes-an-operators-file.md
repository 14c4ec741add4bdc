# start-deletes-an-operators-file

**Status:** open, no time. **Kind:** A.

**What is left:** A start deletes any file in `logs` whose name ends like `-3.log`.

**Met:** in rare faults.

**Test:** `start-deletes-an-operators-file`.

**Found by:** an independent check of 0.3.0.

- `start-deletes-an-operators-file`: P7. An operator has saved some records in the logs folder, as recovered-2027-01-08.log. The broker restarts. On 0.3.0 it says: "the file is gone, with [] in its place"

**Cause, and a fix to try:** `FileId::number_in` in `storage/src/segment/mod.rs` takes any `*-N.log` for a segment. Parse the whole name.

No fix has been tried.
