# empty-policy-refuses-delete-records

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seed 910008733, at `c9f946a4`.

**How it showed.** Records of a tiered topic did not leave their objects within 90 s. They had never been deleted: the topic's `cleanup.policy` was empty, and every DeleteRecords got POLICY_VIOLATION.

**Cause.** The refusal is meant for topics that are only compacted, but asked only whether the policy lacks `delete`.

**Fix.** It also asks for `compact`.

**Test.** `records_of_a_topic_with_an_empty_cleanup_policy_can_be_deleted_and_leave_their_objects`.

**Cost.** An empty policy no longer guards a topic against DeleteRecords. ACLs do.
