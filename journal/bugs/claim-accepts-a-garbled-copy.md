# claim-accepts-a-garbled-copy

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** The store is moved by the guide's five steps. One object of the copy has its size, but zeros in its second half, as a tool that allocates first or a power cut may leave it.
The claim succeeds, and says that the cluster no longer needs the old store. Once that is removed, the object's records are lost.

**The cause.** `Place::verify` (`tier/src/timelines.rs`) goes by a listing, and `has_its_size`. Only the scrub reads the objects, up to three days later.

**The fix.** The claim of a moved store reads every recorded object, and checks its index and its blocks as a reader would. It takes a sound twin in place of a corrupt object, and otherwise fails with the offsets.

**What was turned down.** To claim at once and wait for the scrub would keep the old store for three days, and needs a record of each partition's lap.

**The tests.** `a_claim_reads_the_objects_of_a_moved_store`, and the case.

**The cost.** The controller's broker reads the whole store, 16 partitions at a time, and nothing is uploaded until it has ended. A new controller begins again. No large store was timed.
An object that is corrupt in both stores now stops the claim, as a missing one did, until its records are given up.
