# list-names-a-transaction-twice

**Status:** partly fixed. **Kind:** B.

**Feature:** transactions. **Title:** Java's list of transactions can name one twice.

**What is left:** For 2 s after a coordinator has moved, Java's list of transactions can name one twice, if a list was made or the new coordinator started in the two minutes before. Merge them by their ids.

**Met:** in one fault.

**Test:** `a_transaction_is_listed_once_by_a_call_that_follows_another_across_a_move`.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [lists-fail-in-a-clean-restart](lists-fail-in-a-clean-restart.md).

**The cause.** Java adds the brokers' lists up, and the old leader lists a shard that it has just lost, in case the new one has answered too early.

**The fix.** The new leader knows whether it has answered any of Java's lists without that shard, or was itself unlisted, in the last two minutes. If not, the old leader lists nothing of it.

**The test.** `a_transaction_is_listed_once_if_no_call_can_have_missed_it_at_its_new_coordinator`.

**Why the rest stays.** The old leader cannot know whether the earlier answer was to the same call, since two calls of one client look alike. To leave the shard out would bring the short lists back, and Flink would miss a transaction that it must abort.
To fail the call is what 0.4.0 did, and Flink's job then failed 18 times.
