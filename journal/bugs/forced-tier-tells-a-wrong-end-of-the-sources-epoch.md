# forced-tier-tells-a-wrong-end-of-the-sources-epoch

**Status:** fixed. **Kind:** B.

**Found by:** the simulator.

**How it showed.** A standby was promoted at offset 10, took 100 records, moved them to the store, and lost every disk. Its forced leader said that the source's epoch had ended at 109, so a consumer that had read to 50 there was not told.

**The cause.** The forced leader is blank, and has no history.

**The fix.** A leader that knows no epoch from before the promotion answers with the end that the promotion has noted. [Before cluster version 11](early-promotion-has-no-noted-end.md) none was.

**The tests.** The case.

**The cost.** None.
