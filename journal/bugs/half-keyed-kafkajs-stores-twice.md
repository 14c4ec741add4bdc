# half-keyed-kafkajs-stores-twice

**Status:** open, no time. **Kind:** B.

**What is left:** If an answer is lost, an idempotent KafkaJS can store records twice when one `send()` has records both with and without keys. Give records keys or partitions.

**Met:** in one fault.

**Test:** `half-keyed-kafkajs-stores-twice`.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send under way, of ten records with keys and ten without. One broker's answers were lost for 0.3 s, and its connections reset. Six or seven sends failed, as they should, but 7 to 14 confirmed records were stored twice, in four runs of five. Release 0.3.0 has this too, with 39 to 59.

**The cause,** as read in the code and not traced. [The refusal of a retry that was dealt out anew](keyless-kafkajs-stores-twice.md) only meets a batch that would be new, in its connection's first request (`heed_overtaken` in `replication/src/leader/retries.rs`). A batch of another length that shares its keyed records with the stored one is out of order instead, which the client retries. The next attempt is no longer the first request, so a batch of the old length with other records is stored.

**A fix to try:** Count a connection's requests as its first until one has succeeded or failed for good.
