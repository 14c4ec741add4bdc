# quota-evaded

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A quota of 100 kB a second let 600 MB through in 4 s, since the debt was capped, and depended on the client's own time-out.

The debt now stays with the user, and a write is refused once it is over 15 s, whatever the time-out (`api/src/quotas/throttles.rs`). The test is
`hostile::neither_a_long_time_out_nor_new_connections_nor_silence_lift_a_quota`. The case holds.
