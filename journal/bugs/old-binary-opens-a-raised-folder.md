# old-binary-opens-a-raised-folder

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** In a test of the store, a follower that had not heard of the raise stored a transaction in a folder of format 9. An older binary would open that, and drop the transaction from its checkpoint.

**The cause.** Only the broker's own metadata raised the folder's format.

**The fix.** Each change of a log names the version that it needs, and the folder is marked with that before the change is written.

**The tests.** `starts::a_follower_that_has_missed_a_raise_marks_its_folder_with_the_first_transaction`.
