# closed-pipe-hides-a-failing-status

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `closed-pipe-hides-a-failing-status`, a Failing status ended with 0, because its reader had gone.

**The cause.** Every broken pipe ended the command as a success, even before it had acted.

**The fix.** A command whose reader has gone does its work, and ends with its own code. Only a stream of records or events ends there, with 0.

**The tests.** The case.

**The cost.** None.
