# moving-group-repeats-beside-a-deleted-topic

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A group that read by a pattern moved, and got its 100 records again.

**The cause.** One topic that no mirror followed made the whole request get safe commits.

**The fix.** That is decided for each topic.

**The tests.** The case.
