# overlapping-backups-leave-none

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** Backups with `--keep` that overlap can prune each other's objects, so that none can be restored. Both ended with 0, and the one that was left could not be restored. It broke M4, N4, N76.

**The cause.** A backup looked for its objects once its manifest was written, but a pruning that had listed the manifests earlier deleted them after that look.

**The fix.** A backup first writes a claim with the objects that it takes over, and then looks whether their backup is still there. A pruning deletes manifests, and then reads the claims and manifests again (`mirror/src/backup/pruning.rs`). See [the design](../proof-of-copies.md).

**The tests.** The case.

**The cost.** A small object in `running/` for each backup under way, and a second reading of the kept manifests. A command of 0.5.0 reads no claims, so upgrade all that share a folder.
