# drills-abort-hides-productions-commit

**Status:** fixed. **Kind:** B.

**Found by:** an independent check on real processes.

A backup has an open transaction, which production commits and a drill aborts. Both upload its batches, each with its own list of aborted transactions. After a blackout or the raise to version 12, production read the drill's object, and the commit was gone.

**Cause.** The drill's timeline was *unknown*, so readers saw its object. Of two objects the later leader's counted, and an adoption makes the epochs leap.

**Fix.** An object of an unknown timeline counts only at offsets that no other object holds, even a corrupt one. An erasure keeps its timeline, or the new object would outrank production's again.

**The tests.** `drills-abort-hides-productions-commit`, `drills-abort-outlasts-an-erasure` and `rehearsed-upgrade-hides-productions-commit`.

The metadata does not say which timeline has uploaded which offsets. So the drill's object is still read if production's own is missing, or lies a whole page of names behind it. That is part of [the limit](unmet-drill-passes-for-a-forgotten-past.md).
