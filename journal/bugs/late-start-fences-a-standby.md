# late-start-fences-a-standby

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `late-start-fences-a-standby` a producer is killed while its InitProducerId is under way. A standby starts over an older connection, and the late request then fenced it.

**The cause.** [The first fix](late-start-aborts-a-later-transaction.md) went by when the two connections were opened.

**The fix.** It goes by when the last start arrived.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.

**What failed.** At first a start was also doubted behind another of its own connection, and `epochs-run-out` no longer ended in time.
