# single-copy-deletes-input-whose-output-it-lacks

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to copies.

**How it showed.** During a slow `mirror --once`, an application made the invoices of 100 orders and deleted those. The standby then had neither.

**The cause.** The copy followed the newest start that any fetch had told, but copied only up to the ends of its beginning.

**The fix.** It reads all starts before those ends, and deletes no further.

**The tests.** The case.

**The cost.** What the source deletes during a single copy goes with the next.
