# sync-while-loading

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A coordinator that was loading or busy answered SyncGroup with COORDINATOR_LOAD_IN_PROGRESS, on which Java's `poll()` throws. It now answers
REBALANCE_IN_PROGRESS, and the member joins again.

`groups::classic::a_coordinator_that_is_loading_sends_a_syncing_member_back_to_join` shows it, and failed without the fix.
