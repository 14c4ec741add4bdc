# damage-outlives-its-record

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

After a damaged record was deleted, all that was written later stayed unreadable, because raising the start never cleared the mark.

Now a log forgets the damage of whatever it no longer holds (`forget_outdated_damage`). Test: `damage_goes_with_the_records_that_are_deleted`.
The case fails without the fix, and holds with it. It cost nothing.

The test was later seen to fail with the planted bug `damage-outlives-its-record`.
