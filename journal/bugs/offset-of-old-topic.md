# offset-of-old-topic

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A coordinator whose metadata was late gave the deleted topic's offset for the new one. The cause, the fix and the cost are those of
[commit-to-old-topic](commit-to-old-topic.md). The same script asks for the offset too, though without the fix it fails earlier, at the
commit.
