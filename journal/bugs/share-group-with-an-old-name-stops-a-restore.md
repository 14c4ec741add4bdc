# share-group-with-an-old-name-stops-a-restore

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** If a group of the backup has since become a share group, the restore of its topic fails at the commits, and every backup fails until it is ended. It takes no fault. A consumer group is deleted after a backup, so that a share group can take its name, as `shoal group seek --share` advises. Its former topic is then deleted and restored.

**The cause.** A share group takes no commits, and one refused commit failed them all. A mirror's cuts stopped in the same way.

**The fix.** A group whose name is a share group's at the target is left out, and the preview names it.

**The tests.** `a_group_that_the_target_would_refuse_is_named_and_holds_up_no_other`, and the case.

**The cost.** That group's commits are not copied.
