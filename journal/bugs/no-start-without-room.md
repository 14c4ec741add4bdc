# no-start-without-room

**Status:** fixed. **Kind:** C.

**Found by:** the audit, before the survey of `a6a1108` listed it.

A new broker whose disk had no free byte exited, because it could not make its data folder. The audit had been given an excuse for that.

It now says once that it waits for free space, and tries again after pauses that grow to 4 s (`server/src/folder.rs`). Meanwhile it answers nobody, and a signal ends it. The audit's excuse is gone.

Test: `disks::a_new_broker_on_a_full_disk_waits_for_room`, on real processes. It waits for a line that the old code never wrote. The fix costs nothing.

The later steps of a start [now wait too](damaged-full-disk-stays-down.md).
