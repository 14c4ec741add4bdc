# half-deaf-voter

**Status:** open, not reproduced. **Kind:** C.

**What is left:** After a blackout, `shoal gone` cannot excuse a voter that hears only some of the others.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After a blackout, a voter that hears some of the others and not all does not count as absent, so `shoal gone` cannot excuse it.

**A fix to try:** Let the command name any voter that has not voted for some seconds.
