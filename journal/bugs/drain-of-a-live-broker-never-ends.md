# drain-of-a-live-broker-never-ends

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** `shoal drain` waited without end and without a word for a broker that ran on a new disk, and had held a single copy.

**The cause.** It looked for stranded copies only on a broker that is down.

**The fix.** It looks on any broker, and ends with the reason.

**The tests.** The case `drain-of-a-live-broker-never-ends`, which failed before.

**The cost.** None that a user meets.
