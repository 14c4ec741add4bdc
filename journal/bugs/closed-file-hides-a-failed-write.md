# closed-file-hides-a-failed-write

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of `cfeff3c`.

`FolderDisk` closes its coldest file without a sync, and a checkpoint later opens it by name to sync it. Linux forgets a failed write-back when the inode leaves memory. The sync would then succeed, and the journal be dropped.

A file with unsynced writes is now written back before it is closed, and a failure fails every later sync of that inode (`disk/src/closings.rs`). `syncs::a_failed_write_back_is_not_forgotten_with_a_closed_file` shows it on ext4 over a device that
runs out of room.

| Option that lost, on reasoning | Why |
|---|---|
| Keep unsynced files open | A broker may write to far more files between checkpoints than it may have descriptors. |
| Sync before closing | That flushes the device's cache too, which only the checkpoint needs. |
| `syncfs` at each checkpoint | It waits for other programs' writes, and reports their failures. |

**The cost** falls on a broker that writes to more files between checkpoints than it keeps open (2,048 at most). The thread that closes one waits for one write. That was not measured.
