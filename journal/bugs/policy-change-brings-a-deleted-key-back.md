# policy-change-brings-a-deleted-key-back

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `policy-change-brings-a-deleted-key-back` a broker missed a compaction, and the policy became `delete`. It returned, led, and served a value whose tombstone the others had purged.

**The cause.** A log kept its promise to compact only while the policy was `compact`.

**The fix.** It keeps it under any policy, and so do followers that serve readers. Under `delete`, only records before the promise replace others.

**The tests.** The case, and `a_promise_is_kept_under_another_policy_and_nothing_behind_it_is_compacted`.

**The cost.** If such a replica is elected at once, its old records wait for that pass.
