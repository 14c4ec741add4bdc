# stand-in-expires-early

**Status:** fixed. **Kind:** A.

**Found by:** seed 160055053 at `8960b1b6`.

**How it showed.** The object store lost an object of a tiered topic. A deposed leader's upload had the same records, and took its place. `retention.bytes` then deleted them, although the partition had less than its limit.

**The cause.** Each name says how many bytes were uploaded before it, and that tells how many follow. The deposed leader had let some records expire without uploading them, which was never recorded. Its successor did upload them. So the two counted differently.

**The fix.** An object expires by size only if the next one's count allows that too. The script is `tiers::an_object_of_a_deposed_leader_does_not_expire_early_in_the_place_of_a_missing_one`.
We weighed counting the bytes that expire before their upload. A log can only estimate them, and too many would do the same harm with the two leaders' parts swapped.

**What it does not cover.** If the store loses several objects in a row, the stand-ins for all but the last may go early. Those are records that the store had lost, and that only chance had kept.
