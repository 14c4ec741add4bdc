# corrupt-file-holds-scrub-and-start

**Status:** fixed. **Kind:** C.

Seen by reading: a segment that gave EUCLEAN held the scrub for ever, and stopped a start if it was also short.

Such an error is now damage ([mending](mending.md)), behind which the scrub goes on, and which a start only notes. Tests: `the_scrub_goes_on_behind_damage_of_any_kind` and
`a_short_segment_that_cannot_be_read_does_not_stop_a_start`. It cost nothing.
