# many-topics-put-off-the-first-cut

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** With over about 8,000 topics, a standby's first cut takes minutes. With 12,000 empty topics none came in 135 s, and there was no warning. It broke Q33.

**The cause.** For each copy without a cut, all other copies were searched for one with a cut.

**The fix.** The latest cut of each source and term is found once for each reading of the copies.

**The tests.** The case.

**The cost.** None.
