# one-slow-clock-lets-an-expired-token-in

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** A token that had expired an hour before logged in at a broker whose clock was two hours behind.

**The cause.** Tokens were judged by the machine's own clock.

**The fix.** They are judged, and their sessions measured, by the date that the brokers agree on. [Certificates](certificates-go-by-one-clock.md) are not yet.

**The tests.** The case `one-slow-clock-lets-an-expired-token-in`, which failed before.

**The cost.** None that a user meets.
