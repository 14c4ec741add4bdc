# apply-deletes-records-that-the-file-keeps

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** `apply` deletes records that its file keeps.

**What is left:** If one file shortens a default retention and gives topics their own, `shoal apply` can empty those topics. Apply the topics' configs first.

**Met:** in one fault.

**Test:** `apply-deletes-records-that-the-file-keeps`, `refused-apply-leaves-a-retention-that-deletes`.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 800 topics, 8 to 10 of 10 sampled ones were emptied, and it exited with 0. Two topics were enough if a mistyped config stopped it midway. It breaks Q49.

**The cause,** by reading. `between` puts settings first, and topics inherit them until their turn.

**A fix to try.** Check every change before making any. Set topics' own values, then the settings, and unset last.
