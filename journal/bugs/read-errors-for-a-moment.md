# read-errors-for-a-moment

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Reads failed with EIO for 2 s on three brokers, and 400 records stayed unreadable for good. One error set a mark that was saved, and no
read beyond it was ever tried again.

Now a marked range is read again every few seconds and at each start, and forgotten when its batches verify ([mending](../mending.md)).
Tests: `mending::damage_is_forgotten_once_its_batches_can_be_read_again` in storage, and the script `reads_that_fail_for_a_moment_on_every_disk_cost_nothing`.
The case fails without the fix, and holds with it. The script fails with the planted bug `damage-is-never-tested-again`. The seeds now fail reads too, on one disk or on all.
Cost: a few reads of what is damaged. Reads may resume up to 8 s after a long fault has ended.
