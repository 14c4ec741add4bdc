# claim-accepts-a-garbled-copy

**Status:** open, no time. **Kind:** A.

**Feature:** tiering. **Title:** The claim of a moved store checks only names and sizes.

**What is left:** If an object was garbled as the store was copied, and has its size, `shoal store claim` says that the old store is no longer needed. Compare both stores by checksum before you remove the old one.

**Met:** in rare faults.

**Test:** `claim-accepts-a-garbled-copy`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** The store is moved by the guide's five steps. One object of the copy has its size, but zeros in its second half, as a tool that allocates first or a power cut may leave it.
The claim succeeds, and says that the cluster no longer needs the old store. Once that is removed, the object's records are lost.

**The cause.** `Place::verify` (`tier/src/timelines.rs`) goes by a listing, and `has_its_size`. Only the scrub reads the objects, up to three days later.

**A fix to try.** Read each object in the claim, or say that the old store is needed until a scrub of the new one has ended.
