# mirrored-producer-ids-collide

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** Two new clusters drew their producer ids from the same three ranges. By reasoning, one move in 100,000 met an id twice.

**The cause.** Each cluster numbered its brokers' runs from 1.

**The fix.** Each numbers them from one of 131,072 places, by a hash of its id. With ten runs on each side, that makes a collision about 13,000 times rarer. Leaping the ordinals at a promotion was not tried, since a leap also changes the cluster's lineage.

**The tests.** The case, which compares the ranges.
