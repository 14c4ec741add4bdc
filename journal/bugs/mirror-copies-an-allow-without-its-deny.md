# mirror-copies-an-allow-without-its-deny

**Status:** partly fixed. **Kind:** D.

**What is left:** An ALLOW that was copied earlier stays when its DENY cannot be copied.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0.

- `mirror-copies-an-allow-without-its-deny`: M2, M9, N80. Kafka 4.4 refuses a user's writes from one subnet. The control names one address. On 0.3.0 it says: "a user whom Kafka refuses can write here, every command has ended with 0, and none has named the DENY"

**Cause.** `is_possible` in `plan/access.rs`, and `first_and_count` in `Planner::plan`.

**Fix.** Make a DENY that cannot be copied an obstacle, or take subnets. List every subject.

**Elsewhere.** The users that need passwords in step 2 are cut short in the same way.

**Fix:** An ALLOW is left out if a DENY that may limit it is not copied, and every subject of a difference is named. An ALLOW that was copied before its DENY appeared stays, and the DENY is named.

The cases above are its tests.
