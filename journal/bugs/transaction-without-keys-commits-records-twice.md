# transaction-without-keys-commits-records-twice

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the gateway.

**How it showed.** A broker of a topic with two copies restarts while twelve producers each send two records to four partitions. All commit, and a reader of committed records gets 4 of the 24 twice. 0.5.0 gave 6 twice, and with keys there are none. With three copies, amid kills, pauses and cuts, 2 of 1,296 came twice.

**The cause.** The gateway answers with one partition stored and one retriable error. KafkaJS repeats the whole send, and deals its records to other partitions, where they are in sequence. Unlike in [keyless-kafkajs-stores-twice](keyless-kafkajs-stores-twice.md), the gateway knows that a part was stored.

**The fix.** A gateway fails such a send for good, if a batch with a record without a key is stored, or may be, and its topic has other partitions. The application then aborts.

**The tests.** The case, and `a_send_of_kafkajs_fails_for_good_if_only_some_records_without_keys_are_stored`.

**The cost.** A transaction with records without keys fails if one of its partitions takes no write for 3 s, even if the application has named the partitions: the broker cannot tell. An answer that is lost is [another bug](keyless-kafkajs-stores-twice.md).
