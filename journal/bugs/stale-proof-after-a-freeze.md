# stale-proof-after-a-freeze

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [far-admin-row-times-out](far-admin-row-times-out.md), which brought it, at `4764f56`.

**How it showed.** A broker was frozen for 10 s while a request waited for its client's kernel to acknowledge an earlier answer. The client gave up, and its close was lost. When the broker woke, the deletion behind that request took a new topic of the same name, with an acknowledged record.

**The cause.** The acknowledgement counted from when the broker saw it, and not from when it had come.

**The fix.** It counts from the last look that found it missing, before which it cannot have come.

**The tests.** `hang_ups::an_acknowledgement_that_came_while_the_broker_was_frozen_is_not_taken_for_new`, and the case of this name. Both fail without the fix. Only the case is left since `334d4cfa` replaced the mechanism.

**The cost.** A proof lasts less by the time between two looks.
