# can-stop-page-says-yes-after-another-broker-has-stopped

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** `/can-stop` can say yes on old news.

**What is left:** For half a second after another broker has stopped, `/can-stop` can still say yes. `shoal status --can-stop` is right.

**Met:** in one fault.

**Test:** `can-stop-page-says-yes-after-another-broker-has-stopped`.

**Found by:** an independent check of 0.5.0.

**How it showed.** It gave 200 in 5 of 5 rounds, though that stop would have ended the quorum. It breaks Q44.

**The cause,** by reading. The page may come from a sample that is half a second old.

**A fix to try.** Answer only from a sample taken after the request, with a read index.
