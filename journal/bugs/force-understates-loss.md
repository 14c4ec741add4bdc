# force-understates-loss

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the operator's tools.

**How it showed.** One broker of three was down while the others acknowledged 100 records, and those two were then lost. After a take-over by the first, `shoal force-leader` said that it might lose only what that broker's disk had forgotten.
The disk had forgotten nothing, and the 100 records were gone. The loss is allowed, but an override must name its risk (P39).

**The cause.** The risk was worked out from the in-sync set on record. After a take-over that is the survivor's own old metadata.

**The fix.** Until the partition has had a leader since the take-over, the risk is every write acknowledged since the survivor last was in sync (`at_risk` in `view/src/leaderless.rs`).

The check found a second way, with no take-over. For a copy that was out of sync, the command named only the writes since it fell out, though its disk had been replaced and held nothing. The metadata does not say how much such a copy holds,
so the command now names that risk too. The case is `force-understates-new-disk`.

**The tests** are `after_a_take_over_the_in_sync_set_on_record_does_not_limit_the_risk` in that file, and the case of this name.

**The cost.** A survivor that was in sync until the end gets the same warning, since nobody can tell.
