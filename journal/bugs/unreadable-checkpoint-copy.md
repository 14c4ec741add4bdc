# unreadable-checkpoint-copy

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

One copy of the checkpoint gave EIO, and the broker exited at its start though the other was whole. Any read error was passed up as fatal.

If the other copy is whole, the unreadable one is now removed and written anew (`storage/src/checkpoint.rs`). If it is not, the start is refused and both are left as they are,
since the error may pass.

`a_copy_of_the_checkpoint_that_cannot_be_read_is_made_anew_unless_it_is_the_last` (`storage/tests/store/starts.rs`) fails without the fix. The case holds. The fix costs nothing.
