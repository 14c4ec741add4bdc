# folder-is-unmounted-amid-an-upload

**Status:** open, no time. **Kind:** A.

**What is left:** If the store's folder is unmounted amid an upload, the only copy of those records ends up under the mount point.

**Met:** in rare faults.

**Test:** `folder-is-unmounted-amid-an-upload`.

**Found by:** an independent check of 0.3.0.

- `folder-is-unmounted-amid-an-upload`: The store's folder is unmounted for 8 s, just after an upload has read the marker. The control does it earlier. On 0.3.0 it says: "0 of 2500 acknowledged records can be read, and no broker has the rest: ['- The object store has 1 bad object: offsets 0 to 2499 are missing in t-0.']"

- **Cause.** `Place::upload` in `tier/src/job.rs` looks for the marker only before the put. `LocalFileSystem` makes any folders that are missing.
- **Fix.** Look for the marker again after the read-back. Better, write through a handle of the folder in which the marker was found.
- **Elsewhere.** `set_aside` makes its copy with no look at the marker. `sweep` takes deletions in the wrong folder for done.
  `search`, `survey` and `count` look only afterwards, so a mount that returns in between passes an empty listing.

No fix has been tried.
