# set-aside-stops-at-damage

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A log with one damaged record was set aside without the rest of that segment, which was then deleted.

Now the copy goes on behind the damage, and the bytes that failed their checksum are kept in a file that ends in `.damaged`. Test:
`damage_costs_only_its_own_batch_whose_bytes_are_kept`. The case fails without the fix, and holds with it. If a pointer into a shared file is itself damaged, the pointer is kept but not
the batch that it led to.

`damage_costs_only_its_own_batch_whose_bytes_are_kept` was later seen to fail with the planted bug `set-aside-stops-at-damage`.
