# long-key-refused

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`shoal produce --key` left the key out of a round's size, and built a batch that was too large. It now counts the key for each line.
The case failed before the fix, and holds with it. The test is `commands::produce_splits_what_is_too_large_and_keeps_the_order`.
