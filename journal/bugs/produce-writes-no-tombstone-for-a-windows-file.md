# produce-writes-no-tombstone-for-a-windows-file

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** `produce` misreads a file of Windows.

**What is left:** `shoal produce` keeps carriage returns and a byte-order mark, so such a file writes no tombstones.

**Met:** in one fault.

**Test:** `produce-writes-no-tombstone-for-a-windows-file`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It stored the value `\r`, and said "Wrote 2 records". Kafka's console producer writes tombstones. It breaks Q51.

**The cause,** by reading. Lines are split only at line feeds.

**A fix to try.** Strip both.
