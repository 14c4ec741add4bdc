# kafka-go-reads-markers-as-records

**Status:** client's fault. **Kind:** B.

**Feature:** transactions.

**What is left:** kafka-go gives its application each transaction's marker as a message.

**Met:** in one fault.

**Test:** `kafka-go-reads-markers-as-records`.

**On Kafka:** `kafka-go-reads-markers-as-records` reads the same three markers there, and the aborted record too.

**Remedy:** Read topics that have transactions with another library, such as librdkafka.

**Found by:** an independent check.

**How it showed.** With no fault at all, a `Reader` of kafka-go 0.4.51 with `ReadCommitted` returned a binary message for each commit and abort. It does so with 0.3.0 too, and Kafka 4.4 also gives it the aborted records.

**The cause.** Its `message_reader.go` never looks at a batch's control bit. In `librdkafka-reads-no-markers` that library reads only the two committed records.

**Tried.** Markers were left out of the answers to fetches that look like kafka-go's. An answer of nothing else became one marker that began just before the fetch's offset, which the client skips, and reached to the last one's end.
The case then held. But a `Reader` counts its lag from the last message that it has returned, and a log of transactions ends in a marker. A program that reads until its lag is zero had not ended after 13 s, and nothing would have ended it.
That trades a message that a program can skip for a hang, and was not kept. The case `kafka-go-reaches-an-end-of-markers` failed with it, and holds without.

| Option that lost, on reasoning | Why |
|---|---|
| Send an emptied batch in a marker's place | The lag stays too, and kafka-go goes back to offset 1 if an answer has nothing else. |
| Leave out all markers but the one at the log's end | A reader that keeps up would still get nearly all. |
