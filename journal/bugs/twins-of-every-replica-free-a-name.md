# twins-of-every-replica-free-a-name

**Status:** open, not reproduced. **Kind:** A.

**What is left:** A deleted topic's name is freed too early if every in-sync replica was replaced by another machine before the deletion, while the old ones run on behind a cut. What they acknowledge is lost.

**Met:** in rare faults.

**Found by:** reading the fix of [draining-frees-a-name-that-still-takes-writes](draining-frees-a-name-that-still-takes-writes.md).

At the deletion the metadata shows only that all are on other disks, as after the loss of a single copy. It does not keep whether the address changed too.
