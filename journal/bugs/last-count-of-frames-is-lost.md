# last-count-of-frames-is-lost

**Status:** fixed. **Kind:** A.

**Found by:** reading the fix of [copy-from-before-a-clean-stop-passes-for-a-move](copy-from-before-a-clean-stop-passes-for-a-move.md).

**How it showed.** In a script that loses a stopping broker's last report, a copy from before its last write passed for its moved folder.

**The cause.** The record that a broker had stopped cleanly vouched for any copy that reached its last recorded count of frames.

**The fix.** From cluster version 11 the last write of a clean stop is a seal, the empty file `id.stopped.RUN.FRAMES`. A copy passes for a move only if it has the seal of the run on record, and that many frames. No controller is needed at the stop.

**The tests.** `restores::a_copy_from_before_a_clean_stop_does_not_pass_for_a_move_though_the_last_report_is_lost`.

**The cost.** One more sync at a stop. A folder has no seal if its broker was killed while it stopped, or was stopped before the raise. If it is then copied, its single copies need `shoal force-leader`.
