# frozen-rack-loses-leaders

**Status:** open, no time. **Kind:** E.

**Feature:** failover. **Title:** A rack that freezes for a quarter of a second loses its leaders.

**What is left:** A whole rack whose kernels freeze for a quarter of a second loses its leaders. No record is lost.

**Met:** in one fault.

**Test:** `frozen-rack-loses-leaders`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** A rack that is frozen for a quarter of a second loses its leaders, by default. P26.

**A fix to try:** Turn `rack.shortcut.enable` off by default, as was done for one machine.

**How it showed.** Both brokers of a rack were paused for 1 s, with their packets dropped, and the leader moved. It stays if their kernels go on answering.
