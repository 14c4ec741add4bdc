# losses-read-calls-sound-records-damaged

**Status:** open, no time. **Kind:** B.

**Feature:** disks. **Title:** `losses read` calls sound records damaged.

**What is left:** `shoal losses read` prints nothing of a sound segment whose first records went to a bundle. `--unverified` prints them.

**Met:** in rare faults.

**Test:** `losses-read-calls-sound-records-damaged`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It printed 0 of 60,000 records, and ended with 1. It breaks P41.

**The cause,** by reading. `put_entries` writes the preamble only with the first piece.

**A fix to try.** Write it whenever a segment's file is made.
