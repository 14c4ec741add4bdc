# override-brings-deleted-keys-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** A forced leader was not told how far the other replicas had deleted, or had promised to compact. It could serve those records, and values whose tombstones were gone.

**The cause.** Only an election compared the reports. An override also ended the promise that was on record.

**The fix.** An override raises the same floors and recalls the same promise. One on record stays as far as the winner has committed. [What no report shows](deletion-that-no-replica-reports-is-forgotten.md) is left.

**The tests.** `a_forced_leader_is_bound_by_what_the_others_have_deleted_and_promised`.

**The cost.** Such a leader [compacts before it serves](leader-must-compact-first.md) old records.
