# voter-killed-amid-a-rewrite-is-a-suspect

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** A voter died just after it had cut its metadata log, and counted as rebooted. With the third voter down, nobody was elected.

**The cause.** The memo names the entry at which the log last ended, and followed the write that removed it.

**The fix.** Before a write that cuts or rewrites the log, the memo that will follow it is put behind the last. A disk that honours either has forgotten nothing. An older binary reads only the first.

Honouring any log of a later term would have needed no second memo, but would vouch for the disk of another history.

**The test.** `verified_restarts::a_voter_that_dies_just_as_it_cuts_or_rewrites_its_log_is_a_verified_restart`.

**The cost.** Each write of the metadata log reads the memo, from memory.
