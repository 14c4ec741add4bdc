# moved-group-outruns-its-output

**Status:** open, not reproduced. **Kind:** A.

**What is left:** If a group moves while its last output is still being copied, and the source is lost before that ends, a forced promotion does not make it repeat that work.

**Met:** in rare faults.

**Found by:** reading, while the [two commits](../two-commits.md) were built.

The group's first own commit ends its safe one. Keeping that would also need the promotion to stop the group's running members, which was not built.
