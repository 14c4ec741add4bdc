# redone-write-lets-an-aborted-one-in

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes, before their release.

**How it showed.** Two writes of librdkafka were held up, and it aborted. Both arrived first in the next transaction, which redid only the earlier. That passed for a retry, and the other was committed with it.

**The cause.** [The guard](../batch-table.md) against a late write that comes first needed the contents to differ.

**The fix.** In the transaction after an abort, a retry over a newer connection is refused if the older one had brought a later batch too, [and that does not come again](retry-after-an-earlier-abort-is-refused.md). So it is [after a change of leader](late-writes-outlast-their-leader.md).

**The tests.** The case of this name, and `a_redone_write_does_not_vouch_for_a_late_one_behind_its_twin`.

**The cost.** A true retry waits for those behind it.
