# scrub-and-move-read-only-the-cache

**Status:** open, no time. **Kind:** A.

**What is left:** The scrub and a move's check read through the page cache, so a move can give up the only sound copy.

**Met:** in rare faults.

**Test:** `scrub-and-move-read-only-the-cache`.

**Found by:** an independent check of 0.3.0.

- `scrub-and-move-read-only-the-cache`: P119, N22, P7. A byte changes on one of two disks, under its page cache. Two periods of the scrub pass, and the other copy is given up. The machine then reboots. In the control the cache is dropped at once. On 0.3.0 it says: "after two periods the status was 'Healthy.', and the sound copy was deleted; offset 50 cannot be read"

**Cause, and a fix to try:** `storage/src/store/{scrub,verifying}.rs` read through the cache. Read past it.

No fix has been tried.
