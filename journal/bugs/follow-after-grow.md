# follow-after-grow

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a topic had grown, `shoal consume --follow` kept a `Topic` that the client's cache had replaced, and so never learnt of a new leader.
It now takes the topic anew at each look-up. The case failed before the fix, and holds with it.
