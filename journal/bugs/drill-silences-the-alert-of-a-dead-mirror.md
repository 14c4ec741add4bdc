# drill-silences-the-alert-of-a-dead-mirror

**Status:** open, no time. **Kind:** B.

**Feature:** mirroring. **Title:** The status of a standby ends with 0, however old its last cut.

**What is left:** `shoal mirror status` ends with 0 for an old cut if the mirror has died and a drill has followed, or if the last mirror was a run of `--once`. Alert on `cut_unix_ms` too.

**Met:** in one fault.

**Test:** `drill-silences-the-alert-of-a-dead-mirror`.

**Found by:** an independent check of the work on 0.6.0.

**How it showed.** The mirror is killed, and after 33 s the status ends with 1. The guide's drill with one of two topics takes that back for good: the other has an old cut and lags, and the status ends with 0. So it does 33 s after `--once`.
The guide says that it "exits with 1 if something needs an operator, or the last cut is 30 s old". It breaks N84. 0.5.0 has no such alert, and ends with 0 too.

**The cause.** `overdue_cut` (`mirror/src/status.rs`) looks only at copies that a mirror's term still holds, and that have had a cut. Whoever takes one topic of a term ends that for all its topics, and only a living mirror takes another.
By reading, a refused planned promotion and the deletion of a copy end it too, and a mirror that dies before its first cut raises no alert either.

**A fix to try.** Judge every copy that is not promoted by the age of its cut, whoever holds it.
