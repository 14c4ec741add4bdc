# clone-on-the-same-machines-deletes-production-objects

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** A clone on the same machines deletes production's objects.

**What is left:** A clone of the volumes that is mounted at the same paths without a reboot can delete the original's objects. Rehearse on other machines.

**Met:** in rare faults.

**Test:** `clone-on-the-same-machines-deletes-production-objects`.

**Found by:** an independent check of 0.5.0.

**How it showed.** The clone deleted a topic, and production then read 0 of 100 records. It breaks T3, Q25, N4.

**The cause,** by reading. `sync_watermark_path` goes by the folder's path.

**A fix to try.** Bind the memo to the mount too.
