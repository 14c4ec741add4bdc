# small-hole-deletes-input-early

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If a deletion passes a standby's end by fewer offsets than it has open transactions in that partition, the standby deletes that input at once, though it may lack the output.

**Met:** in rare faults.

**Found by:** reasoning, while [its sibling](standby-still-deletes-input-whose-output-it-lacks.md) was fixed. No test shows this yet.

**Cause:** Any of those transactions may have ended in the hole, which has no room for an abort of each. If their records stayed, a later marker could commit what the source has aborted. From cluster version 11 on, a forced promotion names the topic and ends with 1.

**A fix to try:** Ask the source which of them are still open from before the hole, and abort only the others.
