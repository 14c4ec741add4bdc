# repeated-promotion-leaves-the-source-open

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fixes to copies.

**How it showed.** A promotion warned that it lacked Alter at the source. Given that and run again, it gave no warning, and the source still took writes.

**The cause.** Only topics that were still mirrored were closed.

**The fix.** It also closes those that were promoted earlier. If they were promoted by force, or the source has more by now, they may be in use there: it leaves them open, and warns.

**The tests.** The case.

**The cost.** A topic that was reopened, and not yet written to, was [at first](later-promotion-closes-a-topic-in-use.md) closed again by any promotion that selected it.
