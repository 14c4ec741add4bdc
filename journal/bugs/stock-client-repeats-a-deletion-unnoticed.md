# stock-client-repeats-a-deletion-unnoticed

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** A repeated deletion takes a new topic of that name.

**What is left:** A stock admin client that loses an answer repeats its request, so one call can also delete a new topic of the same name. Delete topics by their ids, and records by their offsets.

**Met:** in rare faults.

**Test:** `stock-client-repeats-a-deletion-unnoticed`.

**On Kafka:** `stock-client-repeats-a-deletion-unnoticed` deletes the new topic there too. `deletion-by-id-spares-a-new-topic` shows the remedy.

**Two histories:** A proxy takes the answer to a deletion and fails, and the client repeats it over a new connection. Or a tool reads its answer, exits, and is run again for the next topic of that name. The packets are the same.

**Found by:** reading the fix of [franz-go-deletes-two-topics](franz-go-deletes-two-topics.md).

**How it showed.** A proxy takes the answer to Java's DeleteTopics, and fails. The application makes the topic again and writes to it, and the client's repeat deletes that.

**The cause.** A broker takes an answer for read if its connection closes just after it. It also forgets what it has noted when it restarts.
A repeat of DeleteGroups, of DeleteRecords up to the end, or of a change of configs is obeyed too, as in Kafka.

**Why it stays.** A tool that deletes a topic and exits, and is run again for the next topic of that name, sends the broker the same packets. The guard that was built [already refuses some innocent clients](answered-deletion-bars-the-next.md).
To cover this too, it would have to refuse every second deletion of a name.

**Why it is open again.** 0.5.0 called this a limit. An independent check of 0.5.0 found that no attempt shows it: where two histories look the same, a broker can still refuse, wait or keep the data. If a name is deleted twice within minutes, set the second topic's logs aside, with an alarm.
