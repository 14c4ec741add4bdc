# damaged-full-disk-stays-down

**Status:** fixed. **Kind:** C.

**Found by:** not recorded.

**How it showed.** A broker whose write-ahead log was damaged, and whose disk had no room to keep what lay behind the damage, exited at its start. P36 says that a full disk ends no broker.

**The cause.** A start [no longer erases](damage-destroys-the-rest.md) what may be the last copy, so it must first copy it. Lack of room for that was an error like any other.

**The fix.** Every step of a start that finds no room now waits for some, as [a new broker does](no-start-without-room.md): the recovery of the logs, and that of the metadata. It says so in its log, and tries again
after pauses that grow to 4 s. While the logs wait the control thread runs, so a voter still votes. The broker serves no client until then, and it does not make the room itself.

**What the fix would have broken.** Each try copied the ends of segments again, into new files, and so used up the room that an operator freed. An end is now cut off once it is kept.

**The tests.** `disks::a_broker_that_has_no_room_to_keep_what_lies_behind_damage_waits_for_some` runs on real processes, and waits for a line that the old code never wrote.
`bad_starts::starts_that_wait_for_room_keep_nothing_twice` frees a kilobyte at a time, and we saw it fail without the second part. The wait for the metadata has no test.
The simulator recovers both halves of a broker in one step, so there a later start still stands for the next try.

**The cost.** Each try reads the write-ahead log again.
