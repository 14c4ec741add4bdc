# cut-off-retention

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A partition's three brokers were cut off together, its retention was lengthened, and they deleted all 100 records by the old one. The leader needed only its followers' word, and they were as stale as it was.

It was mended by [the echo](../settings-in-force.md#settings): what has expired goes only once the controller has confirmed the settings, after the finding. Without a controller nothing expires.

The script is `replicas_that_are_cut_off_together_delete_nothing_and_catch_up_on_what_is_still_to_go`. The case fails at a6a1108 and holds at a1e97be, so no further change was needed.
