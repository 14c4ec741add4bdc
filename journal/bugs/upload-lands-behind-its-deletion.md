# upload-lands-behind-its-deletion

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `upload-lands-behind-its-deletion` an object of deleted records was there 90 s after the start had passed it.

**The cause.** The sweep ran before the put landed, and an idle partition had no other.

**The fix.** A leader sweeps again when such an upload ends. For a deposed leader's, it repeats its last sweep after ten minutes.

**The tests.** The case, and `an_upload_that_lands_behind_its_deletion_goes_although_the_partition_is_idle`.

**The cost.** A second sweep where the start moves less often than that.
