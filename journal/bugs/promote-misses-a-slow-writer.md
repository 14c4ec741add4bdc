# promote-misses-a-slow-writer

**Status:** fixed. **Kind:** A.

**Found by:** reading, while its neighbours were fixed.

**How it showed.** A job that was idle for the two seconds of a promotion then wrote to the source, which acknowledged it. So did the commit of a reader that is no member of its group.

**The cause.** A quiet source passed for one that nobody uses.

**The fix.** A source that is a Shoal is *closed* first: its topics refuse writes and commits. The promotion waits until their leaders have heard of that, and looks at the ends and commits once more. If they have moved, it opens the topics again. `shoal mirror reopen` does that for an operator.

**The tests.** The case. `verify-misses-a-forgotten-producer` wrote to a promoted source, which is now refused. It reopens that first, and demands the same of `verify`.

**The cost.** A promotion now changes its source, also one that was only meant to make a clone. It needs cluster version 11 and Alter there.

[Any other source stays open](source-that-cannot-be-closed-keeps-late-writes.md), and the promotion says so.
