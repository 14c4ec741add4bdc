# raise-keeps-a-users-transaction-topic

**Status:** open, no time. **Kind:** C.

**What is left:** Raising the version to 10 beside a user's topic named `__transaction_state` leaves transactions unusable.

**Met:** in rare faults.

**Test:** `raise-keeps-a-users-transaction-topic`.

**Found by:** an independent check of 0.3.0.

- `raise-keeps-a-users-transaction-topic`: X8. The last release has a topic named __transaction_state, which the operator forgets to delete before the upgrade. On 0.3.0 it says: "the version was raised, no transaction can begin (_TIMED_OUT), and the deletion gets `error: Only the brokers may change this topic.`"

**Cause, and a fix to try:** `raise` in `controller/src/admin/versions.rs` should refuse, and the topic should be deletable at version 9.

No fix has been tried.
