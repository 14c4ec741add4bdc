# late-add-of-fenced-heir

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

**How it showed.** In seed 186 of a working tree, a broker was admitted while its floating address led to a fenced heir, whose hung `add` had ended after the owner's.

**The cause.** The heir then removed the address and reported that, which begins an epoch in which the owner must add it again. That report and the owner's claim of the old epoch came into one decision. The claim was first,
so the entry that ended the epoch also admitted the owner on an `add` from that epoch.

**The fix.** A decision hears all releases before any claim (`controller/src/floating.rs`). A fenced heir is still not waited for, so a claim that is decided before its release can be admitted in the same state, until the owner adds the address again.

**The test.** `floating::a_claim_does_not_count_in_the_entry_in_which_a_former_holder_gives_the_address_up`, among the controller's tests, was seen to fail without the fix. We did not replay the seed with it.

**The cost.** One more `add` before such an admission.

Seed 1629 of another working tree failed at the same check, for a fault of the check. The late `add` was that of an heir that had been demoted for receiving no metadata. [The guarantees](../../docs/guarantees.md) say that such a broker is not
waited for, but the check excused only one that was not live. It now [excuses that too](../replaced-tests.md#the-heir-that-hears-no-metadata). We did not replay that seed either.
