# mending-destroys-the-good-copy

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A read failed once on a sound leader, whose follower had an unseen damaged record. The sound copy was cut, and the record was then on no disk.

The cause and the fix are those of [two-flipped-bits](two-flipped-bits.md): the old file stays until its replacement is synced. Test: the script
`a_failed_read_does_not_cost_the_only_sound_copy`. The case fails without the fix, and holds with it.

`a_failed_read_does_not_cost_the_only_sound_copy` was later seen to fail with the planted bug `damaged-copy-is-cut`.
