# hierarchical-namespace-stops-emptying

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.4.0, with real brokers and a mock store.

**How it showed.** A deleted topic with one receipt was not emptied, and the store was called away.

**The cause.** Azure with a hierarchical namespace sorts `0/` before `0.copied/`, so the listing of the topic's folder was out of order.

**The fix.** Each subfolder is listed by itself.
