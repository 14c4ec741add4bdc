# one-visitor-shuts-the-others-out

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** One visitor spelled `Basic` in eight ways, and other users of the pages got 429.

**The cause.** Each spelling of the header took one of the places for surveys.

**The fix.** A place belongs to the credentials, which have one spelling.

**The tests.** The case `one-visitor-shuts-the-others-out`, which failed before.

**The cost.** None that a user meets.
