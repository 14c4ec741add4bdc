# second-java-tool-is-refused-its-deletion

**Status:** open, no time. **Kind:** E.

**Feature:** admin. **Title:** A Java program's deletion is taken for the repeat of one that has ended.

**What is left:** A deletion by name can get POLICY_VIOLATION once, if another Java program with the same client id deleted a topic of that name within two minutes, even one that has ended. Ask again.

**Met:** in one fault.

**Test:** `second_java_tool_is_refused_its_deletion`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** One program deletes a topic and ends. The topic is made again, and another lists, describes and deletes it. About half of those are refused, and none was before [the second fix of repeats](stock-client-repeats-a-deletion-unnoticed.md).

**The cause.** `may_be_repeated_by` (`api/src/admin/repeated_deletions.rs`) takes a connection for the same client's if its first correlation id is above that of the earlier deletion. That is so for any program that asks other brokers a few things first.
