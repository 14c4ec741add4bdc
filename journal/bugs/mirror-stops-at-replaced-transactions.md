# mirror-stops-at-replaced-transactions

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fix that had brought it.

**How it showed.** Two transactions were open in the copy, and were committed and replaced while no mirror ran. The next one stopped.

**The cause.** Each [wanted an abort](../overtaken-copies.md), and the gap had room for one.

**The fix.** The abort takes the place of the transaction's own marker.

**The tests.** The case, and the seeds in `crates/mirror/src/flow/tests/overtaken.rs`.
