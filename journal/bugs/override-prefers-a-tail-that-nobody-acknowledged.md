# override-prefers-a-tail-that-nobody-acknowledged

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `override-prefers-a-tail-that-nobody-acknowledged`, `shoal force-leader` chose a copy with 1,000 unacknowledged records over a half-rebuilt one with acknowledged records.

**The cause.** A copy that is catching up has no stamp. It won only if it was committed as far as the other's end, which a stale tail prevented.

**The fix.** From cluster version 11 each log also reports the last epoch of its history, in `ReportLogsAndEpochs`. A log that goes on into a later epoch, and has committed more, wins: it holds all that was committed in the earlier ones.

**The tests.** The case.

**The cost.** A new message. Below that version an override chooses as before, and sets the acknowledged records aside.
