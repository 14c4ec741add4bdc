# bounds-can-be-passed

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Hostile clients can take a broker past 1 GB of memory.

**What is left:** The bounds on a broker's memory add up to over 1 GB, and a new coordinator loads groups past its limit, by up to 128 MiB and the reserves for each partition of `__consumer_offsets` that it takes over. Give a broker 2 GB if its clients may be hostile, and give rights on groups by name. `limits::a_coordinator_takes_over_no_more_groups_than_it_has_room_for` is expected to fail.

**Met:** under attack.

**Test:** `a_coordinator_takes_over_no_more_groups_than_it_has_room_for`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

[request-costs](../request-costs.md) lists what is counted. A coordinator that is past its limit used to let no group grow. It now lets [those of modest users](shared-limits-used-up.md) grow. Nothing was built against the loading itself, for these reasons.

| Way | Why not |
|---|---|
| Load no partition that does not fit | Its honest groups would have no coordinator, in the very failover that they are promised to live through (P56). |
| Give each of the 50 partitions a fiftieth of the limit | That bounds any take-over, but leaves a group 5 MiB. One that reads 40,000 partitions has 4 MB of offsets alone. |
| Lower a broker's limit by what it may inherit | Leaders move. A client fills some partitions, waits until they have moved, and fills others. |
| Leave the largest owner's groups on disk | It would close the hole, and records now name the owner. But a group that is not in memory must never be taken for one that does not exist, and must still expire, be listed and be deleted. That is a second kind of group, with a wrong answer as the price of any mistake. |

**Groups took more than they were counted for.** An offset was counted as 96 bytes and took 260, since half of a tree's places are empty. Offsets are now boxed, and take 168. Members are boxed too,
and [assignments](assignments-pass-the-limit-of-groups.md) are counted. Counting all at its true size [locked groups out after an upgrade](upgrade-locks-groups-out.md), and was undone. With that count, one broker was filled until it refused:

| | Before: taken, and growth | After |
|---|--:|--:|
| Groups of 2,000 offsets | 1,390, and 729 MB | 796, and 286 MB |
| Groups of one offset | 239,675, and 598 MB | 206,887, and 269 MB |
