# given-up-record-returns

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fix of [lost-record-strands-new-copies](lost-record-strands-new-copies.md).

An independent check of [the override](lost-record-strands-new-copies.md) found this. `unclean.record.skip.enable` gave up records without waiting for any replica that was down. One that returned still had them,
and nothing compares two logs within an epoch. The record was then served or not, by who led.

The first fix made the override wait for every replica that is to stay (`no_record_is_given_up_while_a_copy_that_stays_is_down`, which was not run without it). That left a copy that was being moved away, and whose move was
called off. It also left a disk that was not mounted when its broker was asked, which nobody had noticed.

Now no record is given up until the metadata says so, and from then on no copy serves it (`replication/src/skips.rs`). The leader asks for a *skip*, which names the offsets and their epochs, and the controller grants it only while the
setting is in force. Only then does the leader put empty batches there. A copy that still has the records keeps them on its disk, and its readers get an empty batch too.
The leader asks only for offsets whose bytes a read has just found wrong or missing. If its disk refuses to read them, they may be sound.

`a_record_that_was_given_up_stays_so_when_a_move_is_cancelled` and `…_when_a_disk_is_mounted_late` failed without this. They are scripts of `damage`, as is `records_are_not_given_up_while_their_disk_only_refuses_to_read_them`,
which guards what held before. No seed gives up a record. On real processes the cases `runbook-damage-everywhere` and `runbook-unreadable-bytes-zeroed` use the override and hold, but no copy returns in them.

**The skips at first brought a worse bug: they could hide sound records for ever.** An independent check found it by reading. The leader asked for whatever counted as damaged and not as refused. A segment that cannot be read
counts as damaged whole, and is cleared one read at a time. If it could be read again and its first batch was bad, the rest no longer counted as refused, and was given up. So was a missing file that had been put back since its last test.
Now a skip needs a read that has found those very offsets bad since the last review, 25 ms ago, and the leader reads there again to get one. `sound_records_are_not_given_up_with_a_bad_one_when_their_disk_stops_refusing`
and `records_are_not_given_up_if_their_file_has_just_been_put_back` failed without this. It costs a read of each lost range, repeated every 2 s while the setting is on and the disk refuses. Nobody has checked this repair independently.

**A hidden record still replaced the older values of its key,** as an independent check pointed out. Compaction now notes no key of a batch that a skip hides. It waits for an echo anyway, so it knows every skip
from before that. `a_record_that_was_given_up_replaces_no_value_in_any_copy` failed without this. It does not help a copy that was compacted earlier. That copy no longer has the older value, and the others cannot drop it, since they cannot read which key was given up.
Only copying the whole log again would make them agree, and that was not built. It would destroy the only sound copy of the record that was given up, and the later value of that key with it.
Nor would it be enough: if the copy that was compacted returns when no other is left, it can only serve the key without a value or serve nothing at all. These are reasons, and not the outcome of an attempt.

**That has since been built:** [a skip begins a generation](../generations.md). Neither reason stood. What the leader lacks is set aside, not destroyed. And a copy that leads when no other is left has been forced, which gives records up anew.
`nor_in_one_that_was_compacted_before_the_record_was_given_up` was the expected failure, and holds unchanged. The case is `given-up-record-returns`.

We chose not to make the returning copy cut its log. It may be in sync on record, and be elected before it has followed anybody.

**Limits.** A copy that returns is not searched for what was given up: the records stay hidden, and go with it if it is moved away.
Records that an earlier version gave up have no skip, and a skip is forgotten if the metadata is rolled back past it.

**Cost.** A partition's lineage keeps its last thousand skips, and brokers have a new request to the controller. Every read for a client looks the lineage up, which was not measured.
