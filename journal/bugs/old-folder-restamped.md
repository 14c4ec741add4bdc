# old-folder-restamped

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

An old data folder without its `format` file was stamped as new, and the operator was then told to empty it.

`logs` and `metadata` now [each name their format](../settings-in-force.md#folders). One that has files but no such name is refused before anything is stamped, with the advice to run the older version.

`an_older_folder_that_does_not_say_so_is_not_taken_for_ours` (`processes/bad_starts.rs`) shows it. The fix was in a1e97be already, and we did not run the test without it.
