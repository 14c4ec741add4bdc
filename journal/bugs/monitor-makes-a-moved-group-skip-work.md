# monitor-makes-a-moved-group-skip-work

**Status:** open, no time. **Kind:** A.

**What is left:** A group that moves to a standby early can skip work after a forced promotion, if a monitor lists its commits while the mirror is away.

**Met:** in rare faults.

**Test:** `monitor-makes-a-moved-group-skip-work`.

**Found by:** an independent check of the fixes.

**How it showed.** A group moved at 100, while its safe commit was 0. After the forced promotion it went on at 101, with none of its 100 invoices there.

**The cause.** Any reader that was given the safe commit cleared the mark that the group had moved.
