# corrupt-file-holds-scrub-and-start

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: a segment that gave EUCLEAN held the scrub for ever, and stopped a start if it was also short.

Such an error is now damage ([mending](../mending.md)), behind which the scrub goes on, and which a start only notes. Tests: `the_scrub_goes_on_behind_damage_of_any_kind` and
`a_short_segment_that_cannot_be_read_does_not_stop_a_start`.

A file that could not be removed would also have held up all background work, and so all writes. It is now left behind, with a line in the log:
`a_corrupt_file_that_cannot_be_removed_holds_up_nothing`.
