# zero-hours-of-retention-are-set-without-a-question

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** A retention of zero hours is set without a question.

**What is left:** `log.retention.hours=0` empties every topic without a question. Write -1 for no limit.

**Met:** in one fault.

**Test:** `zero-hours-of-retention-are-set-without-a-question`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Every record was gone within 8 s. It breaks P52.

**The cause,** by reading. `slip_in_retention` knows only the names with `ms` and `bytes`.

**A fix to try.** Judge the resulting retention.
