# recovered-sources-old-retention-empties-the-standby

**Status:** open, no time. **Kind:** A.

**Feature:** mirroring. **Title:** A recovered source empties its standby.

**What is left:** A running mirror follows the old configs and lost commits of a recovered source, which can take the last copy of records. Stop the mirror before a recovery.

**Met:** in rare faults.

**Test:** `recovered-sources-old-retention-empties-the-standby`, `mirror-deletes-the-commits-that-its-source-has-lost`.

**Found by:** an independent check of 0.5.0.

**How it showed.** All 100 records expired after the promotion. After a take-over, the only copy of a commit was deleted. It breaks N4, Q5, M6.

**The cause,** by reading. The mirror never reads the source's loss alarms.

**A fix to try.** While one is open, follow no config and no deletion.
