# kafkajs-loses-records-in-a-rolling-restart

**Status:** open, tried. **Kind:** A.

**What is left:** In a rolling restart, KafkaJS can confirm a `send()` to several partitions of which a part was refused.

**Met:** in one fault.

**Test:** `kafkajs-loses-records-in-a-rolling-restart`, `idempotent-kafkajs-skips-records`.

**Found by:** an independent check of 0.3.0.

**How it showed.** Six clean restarts lost 4 of 57,000 confirmed records.

**The cause.** [KafkaJS's retry leaves out every broker that has answered](kafkajs-skips-records.md), even the new leader of the refused part.

**What was tried,** in `42ce5e3d`. A new leader refused that client's writes, with an error that it retries, until it must have asked for metadata. The old leader failed a `send()` that raced with the move, with an error that reaches the application.
Eight senders that name their partitions had lost 34 of 145,000 records. They then lost none of 338,000.

**Why it was undone.** KafkaJS runs its partitioner again for a retry. So each needless refusal [lost records without keys](reminder-makes-kafkajs-lose-records.md), even in topics that never moved, which is worse. It also failed one `send()` at each move for producers that write to one partition.

| Option that lost, on reading the client | Why |
|---|---|
| Only the final error | KafkaJS then asks for no metadata, and fails for five minutes. |
| Forward the write | The client never learns of the move, and skips the part when the old leader exits. |
| Give the new leader another id or rack in the metadata | For its seed broker the client keeps the same object, and still leaves it out. |
