# wrong-advice

**Status:** open, not reproduced. **Kind:** E.

**What is left:** After `shoal gone` a partition can say that it waits for the gone, and a settings file with bare carriage returns is read as one line.

**Met:** in rare faults.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After `shoal gone`, a partition whose in-sync replicas are all gone says that it waits for them. A settings file with bare carriage returns is one line.

**A fix to try:** Mend the words and the parser.
