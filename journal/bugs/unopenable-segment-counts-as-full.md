# unopenable-segment-counts-as-full

**Status:** fixed. **Kind:** E.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** Every opening of a log's segments failed with EUCLEAN, as when an inode is corrupt, and more was written. Ten minutes later the store, on a disk without a limit, still said that it was full.

**The cause.** Background work took any error of opening for one that passes, as a lack of descriptors does, and tried again for ever. All other flushes and checkpoints wait behind it, and a store whose work is stuck counts as full.

**The fix.** An error that blames the file, and lasts for ten seconds, is a failed write (`storage/src/background.rs`). So the broker exits, and names the file and the error. The next start counts that segment as damaged, and puts
what the journal holds in new files. A lack of room, descriptors or memory is still waited out.

To go on without a restart was thought through, and not built. What had been written to the segment since the last checkpoint can no longer be synced, and may have left memory. Only a replay of the journal saves that.

**The tests.** `mending::a_segment_that_cannot_be_opened_does_not_make_the_disk_full` and `it_fails_the_store_and_a_restart_keeps_what_the_segment_was_to_take` were seen to fail without the fix.

**The cost.** The broker counts as full for those ten seconds, and must then be started again, as `deploy/shoal.service` does. It used to go on serving reads. One whose folder takes no new files at all now exits too.
