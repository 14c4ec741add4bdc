# full-disks-tear-a-confirmed-commit

**Status:** open, no time. **Kind:** A.

**Feature:** transactions. **Title:** Full disks tear a confirmed commit.

**What is left:** If retention is shortened to free full disks, an open transaction can lose its first records, and then commit with no error. Abort it first.

**Met:** in overload.

**Test:** `full-disks-tear-a-confirmed-commit`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Readers got the credit without the debit. It breaks X1.

**The cause,** by reading. `Leader::handle_retention` stops sparing the transaction, and tells no coordinator.

**A fix to try.** Record that it may only abort, before anything goes.
