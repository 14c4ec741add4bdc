# older-cut-vouches-for-a-copy-that-is-made-again

**Status:** fixed. **Kind:** A.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** One mirror had all topics, and t then got its own. Its copy was deleted, and the site was lost while it was made again. A forced promotion of t ended with 0, and with none of its records.

**The cause.** The new copy passed for a topic that is younger than the first mirror's last cut. The deletion had voided only the copy's own last cut.

**The fix.** It voids every earlier cut of that source whose scope has the topic.

**The test.** The case.
