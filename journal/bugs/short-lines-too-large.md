# short-lines-too-large

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal produce` wrote no short line to a topic with a small `max.message.bytes`, since it packed up to 256 KB into a batch.
A batch that is refused as too large is now halved until it fits. The case failed before the fix, and holds with it. The test is `commands::produce_splits_what_is_too_large_and_keeps_the_order`.
