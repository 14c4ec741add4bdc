# folder-is-unmounted-amid-an-upload

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

In `folder-is-unmounted-amid-an-upload` the store's folder is unmounted just after an upload has read the marker. The object went into the bare mount point, all replicas trimmed, and 0 of 2,500 records could be read.

**Cause.** The marker was looked for only before the put.

**Fix.** It is looked for again between the listing and the reading of the new object. Sweeps, surveys, counts, copies that are set aside and the emptying of topics had the same mistake, and now all go through `Place::with_marker`, which looks before and after.

**Cost.** One more get for each upload, and up to four for each of those other jobs.
