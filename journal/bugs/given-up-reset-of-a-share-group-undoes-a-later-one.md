# given-up-reset-of-a-share-group-undoes-a-later-one

**Status:** open, no time. **Kind:** A.

**Feature:** consuming. **Title:** A given-up reset of a share group undoes later work.

**What is left:** An interrupted seek or deletion of a share group can take effect later, so that the group skips records or gets them again.

**Met:** in one fault.

**Test:** `given-up-reset-of-a-share-group-undoes-a-later-one`, `given-up-deletion-of-a-share-group-undoes-its-work`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A seek to the end was interrupted, and one to the start confirmed. TCP then delivered the first, and the group skipped 100 records. It breaks P97, S1, S2.

**The cause,** by reading. `Group::doubt` has no arm for a share group's reset, and its deletion looks only at offsets.

**A fix to try.** Give the progress a fence, and make the match exhaustive.
