# full-restart-hides-the-tail

**Status:** partly fixed. **Kind:** C.

**What is left:** If both replicas restart just as their disks fill, they refuse their latest offset until there is room. A shorter retention makes it. `the_end_is_known_although_both_restart_with_a_write_that_b_has_no_room_for` is expected to fail.

A leader cuts writes that a needed follower has no room for. If both restart before that, those writes are neither cut nor served ([room](room.md#the-overhang)).

The last second's acknowledged records used to stay hidden with them. That has ended, since [every replica syncs the high watermark before an acknowledgement](bug-lone-replica-hides-the-tail.md).

The latest offset is still refused, because two histories leave the same disks. In one, the follower never got the last write. In the other it did, the leader committed it and served it to a consumer, and the
power failed before the leader had synced that. The follower then came back with an old disk. To name the shorter end, or to cut there, is wrong in the second. That was tried, and is the planted bug
`overhang-is-cut-on-a-suspects-word`. To name the longer end serves a record that only one disk holds. The wait ends by itself once there is room.

The cut would be safe if consumers too saw a record only after its second round. That was not tried: it delays every reader, and this bug loses nothing and strikes only partitions that can take no writes anyway.
