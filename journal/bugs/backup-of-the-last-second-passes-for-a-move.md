# backup-of-the-last-second-passes-for-a-move

**Status:** not a bug. **Kind:** A.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It was taken from the last paragraph of [copied-logs-pass-for-moved](copied-logs-pass-for-moved.md), which two later fixes had outdated. Since cluster version 11 a copy passes for a move only with [the seal of the stop itself](last-count-of-frames-is-lost.md), which no earlier backup has.
`a_copy_from_just_before_a_clean_stop_does_not_pass_for_a_move` and `a_copy_from_before_a_clean_stop_does_not_pass_for_a_move_though_the_last_report_is_lost` play that history.
