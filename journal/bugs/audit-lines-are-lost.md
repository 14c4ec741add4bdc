# audit-lines-are-lost

**Status:** open, not reproduced. **Kind:** D.

**What is left:** The audit log drops lines if over 1,024 wait, and `--log warn` hides it.

**Met:** in overload.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** The audit log drops lines beyond 1,024 waiting, and `--log warn` hides it.

**A fix to try:** A sink of its own, for which changes wait.
