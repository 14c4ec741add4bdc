# full-restart-hides-the-tail

**Status:** partly fixed. **Kind:** C.

**Feature:** disks. **Title:** Two replicas that restart beside a full disk refuse their latest offset.

**What is left:** If both replicas restart just as one of them has no room for the last write, they refuse their latest offset until there is room. A shorter retention makes it. `the_end_is_known_although_both_restart_with_a_write_that_b_has_no_room_for` is expected to fail.

**Met:** in rare faults.

**Test:** `the_end_is_known_although_both_restart_with_a_write_that_b_has_no_room_for`.

**Found by:** the simulator's seeds, as [room](../room.md#the-overhang) tells, though the limit was known before.

A leader cuts writes that a needed follower has no room for. If both restart before that, those writes are neither cut nor served ([room](../room.md#the-overhang)).

The last second's acknowledged records used to stay hidden with them. That has ended, since [every replica syncs the high watermark before an acknowledgement](lone-replica-hides-the-tail.md).

The latest offset is still refused, because two histories leave the same disks. In one, the follower never got the last write. In the other it did, the leader committed it and served it to a consumer, and the
power failed before the leader had synced that. The follower then came back with an old disk. To name the shorter end, or to cut there, is wrong in the second. That was tried, and is the planted bug
`overhang-is-cut-on-a-suspects-word`. To name the longer end serves a record that only one disk holds. The wait ends by itself once there is room.

The cut would be safe if consumers too saw a record only after its second round. That was not tried: it delays every reader, and this bug loses nothing and strikes only partitions that can take no writes anyway.

Nor would that be enough. A replica that is left alone must serve all that it knows to be committed, since any of it may have been acknowledged, and it cannot know that the others have saved the same high watermark. One of those may lead later.

Seeds 78009469 and 91021478 of `eaaf552` show this bug on a disk that does not count as full: it has room for small batches, but not for the one that its leader holds. Until the restart, each retry of that batch in the first of them was
taken and then cut, at the price of an epoch, so the window for the restart was open most of the time. The simulator excused the bug only on a disk that counts as full. It now also does if the size that the run gave the disk leaves less than twice
that batch. That hides no other failure, but it is an excuse, and no fix.
