# librdkafkas-aborted-write-joins-the-next-transaction

**Status:** open, no time. **Kind:** B.

**What is left:** A delayed write that librdkafka has aborted can be committed with its next transaction.

**Met:** in one fault.

**Test:** `librdkafkas-aborted-write-joins-the-next-transaction`.

**Found by:** an independent check of 0.3.0.

- `librdkafkas-aborted-write-joins-the-next-transaction`: X2. A producer of librdkafka cannot reach the leader for 5 s, so it aborts. The next transaction writes another record, and then TCP delivers the first one. The guide says that this client is safe from that, since it takes a new epoch. On 0.3.0 it says: "a committed reader gets ['first', 'second', 'aborted']"

**Cause.** The late batch has the sequence of the producer's last, and other records. `examine` gives `Verdict::OtherRecords`, and stores it.
That is the fix of `other-contents-pass-for-a-retry`. `Permits::admit` (`api/src/data/transactions/permits.rs`) lets it in, since a transaction of that epoch is open.

**Fix.** Give Produce the rule about connections: once a producer has written over a newer one, refuse its transactional batches on an older one.
At the least, store other records under a used sequence only if they come over a connection that is no older than the original's.

**Also, not tried.** A late batch of a producer without transactions, which has used its sequence again, takes the same path.

No fix has been tried.
