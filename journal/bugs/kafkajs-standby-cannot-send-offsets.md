# kafkajs-standby-cannot-send-offsets

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes for late offsets and late starts.

**How it showed.** In `kafkajs-standby-cannot-send-offsets`, with no fault, a standby connects before the producer that it later replaces. Its offsets failed with "Closed connection".

**The cause.** A group's coordinator remembered a producer id's newest connection across epochs, and took the standby's for one that had been left.

**The fix.** It forgets that when the epoch rises. Requests of earlier epochs get no permit.

**The tests.** The case, and `crates/api/tests/api/transaction_coordinator/late.rs`.
