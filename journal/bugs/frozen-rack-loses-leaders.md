# frozen-rack-loses-leaders

**Status:** open, not reproduced. **Kind:** E.

**What is left:** A whole rack whose kernels freeze for a quarter of a second loses its leaders. No record is lost.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** A rack that is frozen for a quarter of a second loses its leaders, by default. P26.

**A fix to try:** Turn `rack.shortcut.enable` off by default, as was done for one machine.
