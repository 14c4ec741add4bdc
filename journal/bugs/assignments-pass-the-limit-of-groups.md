# assignments-pass-the-limit-of-groups

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** 1,500 groups of the consumer protocol subscribed to a topic of one partition, which grew to 20,000. The broker grew by 2,179 MB, and refused nothing.

**The cause.** Only a member's own words were checked against the room, and not its assignment. A partition was counted as 48 bytes and took 80, and a pattern's matches were not counted.

**The fix.** A partition gets all its room when it first enters a target, so a rebalance, a member's death or a new coordinator needs none. New partitions that do not fit are left out. The members who want them are told GROUP_MAX_SIZE_REACHED, and not left
to miss records in silence. Matches are counted, and are found again each time if there is no room to keep them.

With a partition counted as 80 bytes, a broker took 167 groups of 20,000 partitions, and had then grown by 267 MB. It [counts as 48 again](upgrade-locks-groups-out.md), so two thirds more fit.

**The tests.** The case, `a_topic_that_outgrows_the_room_…` and `a_group_without_any_room_outlives_…` in `api/tests/api/groups/bounds.rs`.

**The cost.** A broker has room for 5.6 million assigned partitions, and a group for 1.4 million.
