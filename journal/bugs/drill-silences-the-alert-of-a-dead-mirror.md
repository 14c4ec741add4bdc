# drill-silences-the-alert-of-a-dead-mirror

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** The mirror is killed, and after 33 s the status ends with 1. The guide's drill with one of two topics takes that back for good: the other has an old cut and lags, and the status ends with 0. So it does 33 s after `--once`.
The guide says that it "exits with 1 if something needs an operator, or the last cut is 30 s old". It broke N84. 0.5.0 has no such alert, and ends with 0 too.

**The cause.** `overdue_cut` (`mirror/src/status.rs`) looks only at copies that a mirror's term still holds, and that have had a cut. Whoever takes one topic of a term ends that for all its topics, and only a living mirror takes another.
By reading, a refused planned promotion and the deletion of a copy end it too, and a mirror that dies before its first cut raises no alert either.

**The fix.** Every copy that is not promoted or being restored is judged by the age of its cut, whoever holds it. One without a cut is named if no term holds it.
A mirror that is killed amid its first copy keeps its term, and looks like a slow one. That shows as a `cut_unix_ms` of null, and a lag that does not fall.

**The tests.** The case, and `an_old_cut_is_overdue_although_no_term_holds_its_copy`.

**The cost.** `shoal mirror status --from` also ends with 1 from 30 s after a run of `--once`, as the guide says.
