# upgrade-locks-groups-out

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** On 0.3.0, 420 groups had offsets in 4,000 partitions, which took 60% of a broker's room. After the upgrade a consumer of one of them got GROUP_MAX_SIZE_REACHED, while the cluster was Healthy. No release had this.

**The cause.** The work on [bounds-can-be-passed](bounds-can-be-passed.md) raised an offset's weight from 96 to 168 bytes and left the limits, so a broker that had been over 57% full was past them. An assigned partition had likewise gone from 48 to 80, and each group with a member was charged for a tree's first node.

**The fix.** The weights are those of 0.3.0 again. Members are boxed, so the first node is small and need not count, and their names count only beyond 512 bytes. Only a pattern's copy and its matches count anew.

Raising the limits by 168/96 would have made the same room for offsets, but also 75% more for metadata and subscriptions, and for the largest answer.

**The tests.** The case, and `a_group_has_as_much_room_as_it_had_in_0_3_0` in `api/tests/api/groups/bounds.rs`.

**The cost.** The count is an estimate again. By the earlier measurement, a broker that is full of bare offsets holds about 500 MB for its 256 MiB. On 0.3.0 it held 729.
