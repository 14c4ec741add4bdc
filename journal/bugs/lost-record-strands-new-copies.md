# lost-record-strands-new-copies

**Status:** partly fixed. **Kind:** C.

**Feature:** disks. **Title:** No new replica is built past a record that nobody can read.

**What is left:** No new replica is built past a record that no replica can read, until an operator gives it up. So if one of two disks is wiped and the other is damaged, writes stop, with an alarm. Set `unclean.record.skip.enable` on the topic, as `shoal status` advises. That does not help while the disk refuses to read those bytes: first replace the file by a copy with zeros there. `damage::writes_go_on_by_themselves_when_one_disk_is_wiped_and_the_other_is_damaged` is expected to fail.

**Met:** in rare faults.

**Test:** `writes_go_on_by_themselves_when_one_disk_is_wiped_and_the_other_is_damaged`.

**Found by:** an independent check of [the mend](../mending.md).

An independent check of [the mend](../mending.md) found this. The leader cannot send the damaged batch. The only way out was DeleteRecords, which cost all earlier records too, and is refused for a topic that is only compacted.

Now the topic config `unclean.record.skip.enable` gives up just those offsets. After the alarm, the leader mends its segment with empty batches in their place, and keeps the old bytes in a file that ends in `.damaged`.
Followers get the empty batches like any others. While it is set, the alarm does not wait for a replica that is down and being moved away ([and no other](given-up-record-returns.md)).

We did not make it automatic. Reads that fail for a quarter of a minute look like a loss too. A new copy would then be built without those records, and a move would delete the old one, which was sound all along.

We looked at it again when [what is given up](given-up-record-returns.md) went into the metadata, and wrote no code. A new copy could be built with a hole, at which its readers get an error. It would then have to keep that hole across
restarts, fill it if the leader's reads come back, and stop any move from deleting the first copy. Damage is today only a finding in memory, so all three would be new.

Tests: the scripts `writes_go_on_when_one_disk_is_wiped_and_the_other_is_damaged_once_the_record_is_given_up`, also for the very last record, and `a_move_that_waits_for_a_dead_copy_ends_once_the_record_is_given_up`.
The first is the script that was expected to fail, with the override added. The wait is meant, but writes do stop, so the story without the override is kept as an expected failure.

On real processes, with two records given up, writes came back, and librdkafka read all offsets but those two.

**Cost.** Readers pass those offsets with no error. In a compacted topic, a key whose newest record is given up has an older value again, or none. A copy that is built afterwards does not know the producer's sequence in the lost batch.
