# half-keyed-kafkajs-stores-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes.

**How it showed.** Eight producers each had one send under way, of ten records with keys and ten without. One broker's answers were lost for 0.3 s, and its connections reset. Six or seven sends failed, as they should, but 7 to 14 confirmed records were stored twice, in four runs of five. Release 0.3.0 has this too, with 39 to 59.

**The cause,** as read in the code and not traced. [The refusal of a retry that was dealt out anew](keyless-kafkajs-stores-twice.md) only meets a batch that would be new, in its connection's first request (`Leader::append` in `replication/src/leader/retries.rs`). A batch of another length that shares its keyed records with the stored one is out of order instead, which the client retries. The next attempt is no longer the first request, so a batch of the old length with other records is stored.

**The fix.** A batch of another length gets the final error too. In a proxy that alone had only cut the producers that stored twice from 9 to 4 of 12. With [a gateway](../gateway.md) the whole send meets it, and fails.
[A retry that goes to other partitions altogether](keyless-kafkajs-stores-twice.md) is not seen.

**The tests.** The case of this name, which stored 20 records twice with the gateway alone, and `a_retry_of_another_length_fails_for_good_too`.

**The cost.** The send fails although its records are stored.
