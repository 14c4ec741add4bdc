# output-to-a-topic-made-anew-passes-for-copied

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** An output topic was made anew at the source, and so was not copied. After a forced promotion the group was at 100, without any invoice.

**The cause.** Topics that cannot be copied did not count for a commit's safety.

**The fix.** No commit becomes safe while a chosen topic has no copy, and the mirror warns of that.

**The tests.** The case.

**The cost.** Until the operator deletes the old copy or excludes the topic, a forced promotion takes every group back to that time.
