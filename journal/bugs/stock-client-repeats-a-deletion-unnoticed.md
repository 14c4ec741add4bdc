# stock-client-repeats-a-deletion-unnoticed

**Status:** partly fixed. **Kind:** A.

**Feature:** admin. **Title:** A repeated deletion takes a new topic of that name.

**What is left:** If a proxy takes the answer to a deletion of franz-go, or the broker restarts, the client's repeat can also delete a new topic of the same name. So can any repeated deletion of groups or of all records. Delete topics by their ids, and records by their offsets.

**Met:** in rare faults.

**Test:** `so_is_that_of_franz_go_after_a_proxy_has_taken_the_answer`.

**Two histories:** A proxy takes the answer to a deletion and fails, and the client repeats it over a new connection. Or a tool reads its answer, exits, and is run again for the next topic of that name. The packets are the same.

**Found by:** reading the fix of [franz-go-deletes-two-topics](franz-go-deletes-two-topics.md).

**How it showed.** A proxy takes the answer to Java's DeleteTopics, and fails. The application makes the topic again and writes to it, and the client's repeat deletes that.

**The cause.** A broker takes an answer for read if its connection closes just after it. It also forgets what it has noted when it restarts.
A repeat of DeleteGroups, of DeleteRecords up to the end, or of a change of configs is obeyed too, as in Kafka.

**The second fix.** The packets are not the same with Java. Its correlation ids count on across connections, so a repeat's connection begins above the first request, and [a second run of a tool](second-java-tool-is-refused-its-deletion.md) begins at zero. From cluster version 13 such a repeat is refused. Librdkafka repeats no deletion.
The case of this name failed before, and `javas_repeat_of_a_deletion_is_told_from_a_second_run_of_a_tool_by_its_correlation_ids` has both histories.

**Why the rest stays.** franz-go numbers each connection from zero. To refuse it would fail every second run of a test that makes and deletes its topic. To set the second topic's logs aside was not tried.
