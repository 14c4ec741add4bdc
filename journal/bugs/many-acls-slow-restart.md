# many-acls-slow-restart

**Status:** fixed. **Kind:** C.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With 100,000 ACLs for one user, each replayed entry that added one copied them all, and a restart took over 20 s.

A user's ACLs are now kept by name in a persistent map, whose encoding is the same. The rules on one name are still copied together.

The test is `grants::tests::adding_an_acl_does_not_copy_the_others`. The case holds, but its verdict depends on the machine: it once held without the fix too.
