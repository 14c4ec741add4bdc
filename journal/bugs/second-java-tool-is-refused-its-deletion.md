# second-java-tool-is-refused-its-deletion

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** One program deletes a topic and ends. The topic is made again, and another lists, describes and deletes it. About half of those are refused, and none was before [the second fix of repeats](stock-client-repeats-a-deletion-unnoticed.md).

**The cause.** `may_be_repeated_by` (`api/src/admin/repeated_deletions.rs`) takes a connection for the same client's if its first correlation id is above that of the earlier deletion. That is so for any program that asks other brokers a few things first.

**The fix.** A client of Java that has just been made greets with correlation id 0. Within two minutes of a deletion, the broker that it greets tells all others, and they no longer suspect its id. So the guard needs cluster version 13.

**The tests.** The case, and `javas_repeat_of_a_deletion_is_told_from_a_second_run_of_a_tool_by_its_correlation_ids`.

**The cost.** Another client of that id which starts between a deletion and its repeat hides the repeat, as every one was hidden in 0.5.0.
