# read-error-while-setting-aside

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: one EIO while a log was set aside counted as damage, so a sound segment was skipped and then deleted.

Now a refused read postpones the copy, and the log stays. Test: `a_log_that_cannot_be_read_is_kept_until_it_can`. Cost: while the error lasts, that
replica does not catch up. The broker's log names the file, and moving it out of the folder ends the wait.
