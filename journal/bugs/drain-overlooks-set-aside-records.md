# drain-overlooks-set-aside-records

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `drain-overlooks-set-aside-records`, a broker "holds nothing now", with the only copy of a record in a set-aside file.

**The cause.** The command counted only copies.

**The fix.** It counts those files too, and says to save them.

**The tests.** The case.

**The cost.** None.
