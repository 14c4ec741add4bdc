# damaged-bundle-stalls-an-erasure

**Status:** fixed. **Kind:** E.

**Found by:** an independent test of [bundles](../bundles.md), before their release.

**How it showed.** One broker's bundle lost its last piece. Another topic with records in that bundle was deleted, and 90 s later, with a deadline of 30 s, they were still there. The status was Healthy, and `shoal_unerased_seconds` said 7, since it began anew with each attempt.

**The cause.** An extent that cannot be read stays until a repair. But unbundling told nobody, so the repair waited for a reader or for the scrub.

**The fix.** The store reads such a segment through at once, which marks its damage. Unreadable points of an index are dropped. The metric goes on counting. The next erasure then frees the bundle, so the deadline can still be missed by up to its own length.

**The tests.** The case, and `what_an_erasure_cannot_unbundle_is_marked_for_a_repair`.
