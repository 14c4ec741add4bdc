# old-start-after-force

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A log start from before `force-leader` deleted writes that were made after it. It was mended already: a start counts only in the history in which it was set.
Its case holds at `a1e97be`, and the planted bug `start-outlives-a-forced-election` holds the rule.
