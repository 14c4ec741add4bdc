# dead-letter-copies-a-deleted-record

**Status:** open, no time. **Kind:** B.

**Feature:** consuming. **Title:** A dead letter copies a deleted record.

**What is left:** If a member holds a record while DeleteRecords deletes it, and then rejects it, its value is copied into the dead letter.

**Met:** in one fault.

**Test:** `dead-letter-copies-a-deleted-record`, `dead-letter-revives-a-deleted-record`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Five deleted values were written anew, 3 s after their deletion was confirmed. It breaks N61, P116.

**The cause,** by reading. `read_copied` reads a whole batch, which may begin before the log's start.

**A fix to try.** Copy nothing from before that start.
