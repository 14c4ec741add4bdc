# early-consumer-skips-work-at-a-forced-promotion

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the [two commits](../two-commits.md), which had brought it.

**How it showed.** The site was lost while a group's output lagged. The group failed over before the operator promoted, and never did that work again.

**The cause.** Until the promotion, every consumer was told the newest commit.

**The fix.** It is told the newest only if a mirror has looked at the source since it asked. Otherwise it gets the safe one.

**The tests.** The case, and `crates/api/tests/api/mirrored.rs`.
