# stale-compaction

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A replica was cut off while its topic was switched from compact to delete. It compacted anyway, returned and led, and 99 of 100 records were gone. Every replica compacted by its own copy of the settings.

It was mended by [the echo](../settings-in-force.md#settings): a pass reaches only as far as a finding that the controller has confirmed since. Without a controller nothing is compacted.

The script is `a_follower_compacts_nothing_that_was_written_after_the_topic_ceased_to_be_compacted`. The case fails at a6a1108 and holds at a1e97be, so no further change was needed.
