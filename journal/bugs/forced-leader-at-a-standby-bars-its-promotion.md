# forced-leader-at-a-standby-bars-its-promotion

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** After a forced leader at a standby, a forced promotion can fail again and again, even with `--accept-loss`. Each try waited 46 s, and no topic was promoted. It broke Q34, Q35.

**The cause.** The promotion read the stage at the copy's end, which lay before the stage's start, and tried that for ever.

**The fix.** It looks for such holes once the topics are sealed, and objects. With `--accept-loss` it aborts the transactions that are open at a hole, and goes on after it.

**The tests.** The case.

**The cost.** Two requests to each leader of a stage.
