# mirror-overwrites-a-commit-of-a-group-that-has-moved

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `mirror-overwrites-a-commit-of-a-group-that-has-moved`: N82, N4. A group commits at the copy while the source stalls for 3 s. On 0.3.0 it says: "the group has committed 100 here, and is back at 20"

**Cause.** `Trailing::copy` decides by a reading of the target from before the stall. **Fix.** Let the coordinator refuse a tagged commit over an own one. The last commit in `Mirror::promote` has the same order.

**Fix:** The coordinator never puts a copied commit over a group's own.

The cases above are its tests.
