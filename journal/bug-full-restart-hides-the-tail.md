# full-restart-hides-the-tail

**Status:** open, tried. **Kind:** C.

**What is left:** If both replicas restart just as their disks fill, they refuse their latest offset, and may hide the last second's records, until there is room. A shorter retention makes it. The script `the_end_is_known_although_both_restart_with_a_write_that_b_has_no_room_for` is expected to fail.

A leader cuts writes that a needed follower has no room for. If both restart before that, nobody can tell whether those writes were acknowledged, so they are neither cut nor served ([room](room.md#the-overhang)).

Two histories leave the same disks. In one, the follower never got the last write. In the other it did, the write was acknowledged, and the follower came back with an old disk
(the script `a_write_that_b_lacks_because_its_disk_is_old_is_not_cut`). To name the shorter end is a wrong answer in the second, and to cut there loses the write: that was tried, and is the planted bug
`overhang-is-cut-on-a-suspects-word`. To name the longer end serves a record that only one disk holds. So with today's disks the wait is the only safe answer, and it ends by itself once there is room.

It would end if the leader synced its high watermark before each acknowledgement, or if followers kept room for all that may be in flight. The first adds a sync to every write of every cluster, and the
second up to 300 MB to every disk. We built neither, since the bug loses nothing and strikes only partitions that can take no writes anyway.
