# erasure-misses-a-shared-file

**Status:** fixed. **Kind:** E.

**Found by:** seed 210061558 at `11325419`.

The WAL hung for the broker's first 24.7 s. It led a single copy from 3.9 s, and lost it at 7.7 s. At 28.7 s the audit cut the power of a copy of its disk, and let that run until the deadline.
The store had no log, and from its start it knew of nothing to erase. Yet `journal-shared-1` held one batch, and no sweep removed it.

A sweep removes only the shared files before the one in which the replay begins. So we suppose that the erasure ended with the replay still in that file, as checkpoints overtook the frames that had waited. That was not shown.

[hung-log-keeps-a-deleted-batch](hung-log-keeps-a-deleted-batch.md) later showed it on processes, and has the true cause, the fix and the tests.
