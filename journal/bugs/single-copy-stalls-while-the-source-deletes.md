# single-copy-stalls-while-the-source-deletes

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A source with transactions was purged twice a second. `mirror --once` stood for 45 s, and failed.

**The cause.** It followed the source's start into batches that it held back, and would never write.

**The fix.** It [follows only starts from before its ends](single-copy-deletes-input-whose-output-it-lacks.md).

**The tests.** The case `single-copy-stalls-while-the-source-deletes`, which failed before.

**The cost.** None that a user meets.
