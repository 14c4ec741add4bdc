# clean-stop-is-not-believed-of-a-moved-folder

**Status:** open, no time. **Kind:** E.

**What is left:** If the folder of the last broker to stop is moved, its single copies need `shoal force-leader`.

**Met:** in rare faults.

**Test:** `clean-stop-is-not-believed-of-a-moved-folder`.

**Found by:** an independent check of 0.3.0.

- `clean-stop-is-not-believed-of-a-moved-folder`: P125. Five brokers are stopped cleanly in turn. The folder of the last is copied to another disk, and all start again. On 0.3.0 it says: "after `shoal adopt --moved` too: - No leader for 1 partition; t-0 is waiting for a newer disk: broker 5 came back with copied files that may lack the last writes, and no other copy was in sync."

**Cause, and a fix to try:** `register` in `controller/src/disks.rs` needs `Stopped` on record, and no controller was left to write that. Note a clean stop on the disk.

No fix has been tried.
