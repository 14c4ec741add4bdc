# copy-from-before-a-clean-stop-passes-for-a-move

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `copy-from-before-a-clean-stop-passes-for-a-move`, a folder that was copied in the last second before a clean stop passed for a moved one. Five records were gone, and the status was Healthy.

**The cause.** A broker reported the count of its synced frames once a second, and could exit before the last report.

**The fix.** It reports as soon as it sees that it is stopped, and the controller records that at once. The older copy then counts as a disk that has gone back. [That report can be lost](last-count-of-frames-is-lost.md).

**The tests.** The case, and `restores::a_copy_from_just_before_a_clean_stop_does_not_pass_for_a_move`.

**The cost.** One more entry for each clean stop.
