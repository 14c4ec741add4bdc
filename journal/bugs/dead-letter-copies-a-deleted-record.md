# dead-letter-copies-a-deleted-record

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** Five deleted values were written anew, 3 s after their deletion was confirmed. It breaks N61, P116.

**The cause.** `read_copied` reads a whole batch, which may begin before the log's start.

**The fix.** A letter copies nothing from before the log's start, as that is after a read index. Each repetition is composed anew. It also waits for a compaction that the log owes.

**The tests.** On real processes, `dead-letter-copies-a-deleted-record`, `dead-letter-revives-a-deleted-record`. The script `a_letter_copies_no_deleted_record` failed without the fix.

**The cost.** Such a letter has only its headers. A letter that was composed before the deletion may still be on its way.
