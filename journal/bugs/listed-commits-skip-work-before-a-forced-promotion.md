# listed-commits-skip-work-before-a-forced-promotion

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the operator's tools, after the first fixes.

**How it showed.** A program that listed all its group's commits at a standby got the newest, and skipped 100 orders.

**The cause.** Only a request that named its topics got safe commits.

**The fix.** Every request does, but those of Shoal's own tools, which have a tag. One for all commits waits for a live mirror only if some are not safe.

**The tests.** The case.

**The cost.** A monitor's request about such a group may take a second. A `shoal` of 0.3.0 is shown the safe commits.
