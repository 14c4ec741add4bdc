# clean-stop-is-not-believed-of-a-moved-folder

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `clean-stop-is-not-believed-of-a-moved-folder`, five brokers were stopped in turn, and the last one's folder was moved. Its single copy needed `shoal force-leader`.

**The cause.** Only the metadata told of a clean stop, and no controller was left to record the last ones.

**The fix.** The folder [bears a seal](last-count-of-frames-is-lost.md).

**The tests.** The case, and `restores::a_folder_that_is_moved_after_a_clean_stop_without_a_controller_needs_no_operator`.
