# positions-are-misread

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** `group seek` read `+5` as offset 5, so a group at 100 went back. A mistyped group was made without a word. `consume --from` with a time in milliseconds printed nothing, and ended with 0. Reading the parser also showed that `-0` meant offset 0.

**The fix.** `+5` is refused. To make it a step forward would mislead, since `-5` counts from the log's end and not from the commit. An offset beyond every end is an error, which spells out the time if it could be one.
A new group is still made, since that is how one is given a place before its first start, but the command says so.

**The tests.** The case of this name, and `a_sign_is_never_dropped`.
