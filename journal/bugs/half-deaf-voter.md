# half-deaf-voter

**Status:** open, no time. **Kind:** C.

**What is left:** After a blackout, `shoal gone` cannot excuse a voter that hears only some of the others.

**Met:** in rare faults.

**Test:** `half-deaf-voter`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** After a blackout, a voter that hears some of the others and not all does not count as absent, so `shoal gone` cannot excuse it.

**A fix to try:** Let the command name any voter that has not voted for some seconds.

**How it showed.** After a blackout, two voters of five each heard only one other. The three sound ones were each told that either or both are gone, and still had no controller. They elect one if the two hear nobody, or only each other.
