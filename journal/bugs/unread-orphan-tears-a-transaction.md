# unread-orphan-tears-a-transaction

**Status:** fixed. **Kind:** B.

**Found by:** the check of the tests that [the cuts](../mirror-cuts.md) had replaced.

**How it showed.** Two transactions wrote to t and c. The mirror could not read c, which was then deleted at the source. A forced promotion ended with 0, with both transactions in t and none in the copy of c.

**The cause.** A cut leaves out a topic that the source has deleted, and covers its transactions in all other topics. The case that had held at 0.4.0 was changed to wait for c, on the wrong guess that a deleted topic's copy promises nothing.

**The fix.** A copy that is known to be behind when its topic goes gets a flaw before the next cut. A forced promotion then refuses until that copy is deleted or left out.

**The test.** The case.

**What stays.** Records that are written and deleted while no mirror looks leave no trace. They are lacking, like any that the source has deleted.
