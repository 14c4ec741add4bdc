# backup-amid-a-restore-takes-the-place-of-the-whole-topic

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

- `backup-amid-a-restore-takes-the-place-of-the-whole-topic`: M7, N4. The restore of a deleted topic is interrupted, and the hourly backup runs. The restore is run again, and its advice is followed. On 0.3.0 it says: "the second run says `error: topic t is the copy of an earlier topic of that name: delete it here, or add --exclude t`, and the third succeeds with 264 of 1000 records"

**Cause.** `back_up` does not note that a topic is being restored. `restore` takes the newest backup at each run.

**Fix.** Note the backup's name in the topic's `Mirror`, and go on with that one. Leave a topic that is being restored out of a backup, or mark it.

**Fix:** A restored topic notes its backup's name. A backup fails while such a topic is unpromoted, so none is made until the restore is finished or the topic is deleted.

The cases above are its tests.
