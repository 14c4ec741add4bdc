# mirror-copies-another-clusters-commits

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** The lost site was founded anew, and the standby's commit went from 20 to the new cluster's 90.

**The cause.** Commits name their topics, and nothing checked the ids.

**The fix.** After it has read the groups, the mirror lists the source's topics, and copies commits only for the ids that it follows.

**The tests.** The case of this name.
