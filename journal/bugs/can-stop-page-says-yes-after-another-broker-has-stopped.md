# can-stop-page-says-yes-after-another-broker-has-stopped

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** It gave 200 in 5 of 5 rounds, though that stop would have ended the quorum. It breaks Q44.

**The cause.** The page may come from a sample that is half a second old.

**The fix.** A yes comes only from a sample that was asked for after the request, and that has waited for a read index. Without one in 2.5 s the answer is 503.

**The test.** The case.

**The cost.** A yes takes a round trip to the controller and its voters, and up to 50 ms more if others ask too.
