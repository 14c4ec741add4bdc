# quota-of-another

**Status:** fixed. **Kind:** D.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Writes that were denied spent the quota of whichever client id they named, since they were charged before the ACLs were looked at.

Only a request of which something is appended is charged now (`api/src/data/produce.rs`). The test is `hostile::writes_that_are_denied_spend_nobodys_quota`. The case holds.
