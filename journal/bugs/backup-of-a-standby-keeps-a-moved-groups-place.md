# backup-of-a-standby-keeps-a-moved-groups-place

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes to copies.

**How it showed.** A group moved to a standby ahead of its output, and committed there. Restored from that standby's backup, it went on at 101 with none of 100 invoices.

**The cause.** The backup took back only copied commits, though a moved group's own has a safe one too.

**The fix.** It also takes back a group's own commit if the safe one trails that.

**The tests.** The case.

**The cost.** None.
