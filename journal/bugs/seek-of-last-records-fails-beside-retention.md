# seek-of-last-records-fails-beside-retention

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `seek-of-last-records-fails-beside-retention`, about one `group seek -N` in a thousand ended with `OffsetOutOfRange`. No release had this bug.

**The cause.** It read back to a start that retention had moved since it was looked up.

**The fix.** On that error it looks the start up again, and goes on if that has moved.

**The tests.** The case, which is a race.
