# lost-record-strands-new-copies

**Status:** open, no time. **Kind:** C.

**What is left:** No new copy can be built past a record that no copy can read. So if one of two disks is wiped and the other is damaged, writes stop, with an alarm. DeleteRecords past the damage ends that, but costs all earlier records too, and is refused for a topic that is only compacted. Keep three copies. The script `writes_go_on_when_one_disk_is_wiped_and_the_other_is_damaged` is expected to fail.

An independent check of [the mend](mending.md) found this. It is older than that. The leader cannot send the damaged batch, and a follower that was sent a gap in its place would
serve the gap as if nothing were missing. The fix to try is to send the follower the hole as such, once an operator has acknowledged the alarm.
