# tier-forced-before-version-12-is-mirrored-wrongly

**Status:** open, no time. **Kind:** B.

**What is left:** If a tiered partition lost every disk before cluster version 12, its mirror can abort a committed transaction whose marker was lost. The copy and its promotion end with 0. Compare both sides with `shoal mirror verify` first.

**Met:** in rare faults.

**Test:** `copy-of-a-tier-that-the-last-release-forced-guesses-outcomes`.

**Found by:** an independent check of the tests that have changed since 0.4.0, as the rest of [copy-of-a-forced-tier-guesses-outcomes](copy-of-a-forced-tier-guesses-outcomes.md).

**The cause.** That fix appends the lost markers when the log is made up. Release 0.4.0 appended none, and no object is read again.
