# audit-lines-are-lost

**Status:** open, no time. **Kind:** D.

**What is left:** The audit log drops lines if over 1,024 wait, and `--log warn` hides it.

**Met:** in overload.

**Test:** `audit-lines-are-lost`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**Cause:** The audit log drops lines beyond 1,024 waiting, and `--log warn` hides it.

**A fix to try:** A sink of its own, for which changes wait.

**How it showed.** A broker with `--log warn` wrote no line about the deletion of a topic. At the usual level it does. The case does not overfill the queue.
