# a-seed-outvotes-a-survivor

**Status:** fixed. **Kind:** A.

**Found by:** [fresh seeds](../fresh-seeds.md) at `2e6e3dc2`, which has the code of release 0.2.0. Four of 100,200 failed, two for the system and two for a check.

## An override chose the shorter copy

Seed 150127680. A leader was killed, and its partition began to move. Then the power failed, and all three in-sync disks were put back by half a minute. The partition rightly waited, and an operator forced a leader.
The killed broker won with 1,890 records, although a copy that was arriving held 1,934. The other 44 were set aside, with an alarm.

**The cause.** Logs rank by their stamp and then their end, and a copy gets its stamp only when it reaches the start of its leader's epoch. Until then it ranks below any stale copy.
Ordinary elections were safe, since nobody wins who lacks what another knows to be committed. The override did not ask that.

**The fix.** The furthest log gives way to a longer one that is committed at least as far as the former reaches. Records that an earlier election gave up do not count, by the same function as in an ordinary election.
The script is `restores::an_override_prefers_a_copy_whose_committed_records_reach_beyond_a_stamped_one`. No model changes: that of generations lets an override pick any copy that is out of sync, and the others have no override.

| Option | Why not |
|---|---|
| Stamp each epoch that a follower passes | A blank disk that is half refilled would pass for an old one in ordinary elections, and a leader that has yielded would get its rank back. |
| Rank by the high watermark alone | It would give up the tail of a longer log, which may have been acknowledged since. |
| Report the epoch of the last record | It would also settle the case below, but changes a message of a released version for the sake of an override. |

**What it does not cover.** If the stamped log has an uncommitted tail beyond what the other knows to be committed, it still wins, though that tail may be stale. What the other holds is then set aside, as after any override.

## A move was taken for a restore

Seed 150126261. Both copies of a partition had been given empty disks, one after the other, and had been vouched for. Then the whole cluster was moved, with `shoal adopt --moved`, and that partition waited for an override.

**The cause.** The metadata names a replaced disk until its broker registers again, even once no replica is in doubt. The operator's word leaves out a disk that is in doubt, and so left out these.

**The fix.** Every such doubt is ended before that word is recorded. The record keeps its meaning, so brokers of both releases still apply it alike. A disk that really is in doubt, since a replica on it has yet to be vouched for, stays so.
The script is `restores::folders_that_are_moved_need_no_override_although_their_disks_were_once_replaced`.

## Two faults of the checks

Both checks [were replaced](../replaced-tests.md).

**A checksum matched by chance** (150113309). The search for deleted records tries every byte 2 of every file as a batch's magic. Here 428 bytes that began in the header of one live batch, and ended in the next,
had the CRC that their own bytes 17 to 20 gave: `02900200`. We computed it again from the process's memory. We had guessed at damaged bytes, but the disk had none. The search now tries no header within a batch that it has found.

**A reverted run that nobody remembered** (150133005). The story demanded that it exit. But the cluster had one rack, so no witness had pinged it. Its followers had been dropped while they were cut off.
That is the [stated limit](reverted-machine-stays-trusted.md), and their records were set aside with an alarm. In just that case the story now demands the exit only if the metadata has more frames on record than the disk has synced.
We weighed letting a leader exit when a removed log shows what it lacks. By then the records are given up, so the restart would save none.
