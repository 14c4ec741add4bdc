# revoked-fetch

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A waiting fetch was given 100 records 5 s after its right to read was revoked. Rights were checked when records were gathered, and not when they were sent.

Each part that holds records is now checked again as the response is made (`api/src/data/fetch/session.rs`). The test is `a_fetch_that_is_waiting_is_not_given_what_it_gathered_before_its_right_went`, which failed without that.
The case failed, and holds. It costs one more look at the ACLs for each partition with records.
