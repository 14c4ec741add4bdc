# wrong-advice

**Status:** open, no time. **Kind:** E.

**What is left:** After `shoal gone` a partition can say that it waits for the gone, and a settings file with bare carriage returns is read as one line.

**Met:** in rare faults.

**Test:** `wrong-advice`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** After `shoal gone`, a partition whose in-sync replicas are all gone says that it waits for them. A settings file with bare carriage returns is one line.

**A fix to try:** Mend the words and the parser.

**How it showed.** A file with bare carriage returns began with a comment, and then set `SHOAL_SASL=true`. The broker started without logins, and a stranger created a topic. So this part can open a cluster that was meant to be locked. The case does not show the words after `shoal gone`.
