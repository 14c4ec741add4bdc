# rollback-unseen

**Status:** open, no time. **Kind:** A.

**Feature:** disks. **Title:** A rollback of every replica raises no alarm.

**What is left:** If the devices of every replica are rolled back, or their files overwritten in place, and the snapshots are from the last 3 s of writes or every broker's metadata goes back too, what was written since is gone with no alarm. Whoever rolls them back must tell the topics' owners.

**Met:** in rare faults.

**Two histories:** In one, the power fails. In the other a write is acknowledged, the power fails, and every disk that knew of it is put back. All bytes are equal, and every copy is gone. Only a client, or an object that was uploaded, can still tell.

**Test:** `every-disk-goes-back`, `a_rollback_of_every_copy_raises_an_alarm_and_a_blackout_none`.

**What is fixed.** Folders that are restored by copying [wait for `shoal adopt`](../copied-folders.md), which raises the alarm. The case `every-folder-is-restored-by-copying` holds. For devices, the two histories follow.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

Take a cluster at some moment, and two futures. In the first its power fails at once. In the second it acknowledges a write, its power fails, and every disk that stored anything meanwhile is put back.
Every disk then holds the same bytes in both, and no broker has any other memory. So any program does the same in both, and an alarm for the second would follow every blackout.
The same holds for as long as the only disk that differs stays away.

Only something that is not rolled back can tell: a counter in hardware, or a client. Shoal has no such counter, and a producer does not say which offsets it was given.

Where the metadata has not gone back, [it now tells](two-old-disks-outvote.md#the-fix), and the partition waits for an override.

A second look found that "no broker has any other memory" had been taken too widely. If the voters' metadata goes back, any broker without a vote whose folder did not, and any voter's machine that has not rebooted, now
[raises the alarm](metadata-goes-back.md#witnesses), provided that a decision was lost. The argument stands for what it names: every disk that stored anything is put back, and the power has failed.

The window beside whole metadata [was 21 s](recent-rollback-is-unseen-beside-whole-metadata.md). To close it, some other disk would have to store each write's count before its acknowledgement. In a cluster of three there is no other disk, and in a larger one that disk can be put back too.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. The loss is certain, but not the silence: clients return with sequences, positions and commits beyond the log's end.
