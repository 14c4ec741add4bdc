# dead-bystander-ends-a-transactional-kafkajs

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** A dead broker can end a transactional KafkaJS that does not use it.

**What is left:** For up to five minutes after any broker has died, about one transaction of KafkaJS in 300 fails with ECONNREFUSED. If that is its commit, the producer can do nothing more, and readers wait until the transaction times out. Make the producer anew.

**Met:** in one fault.

**Test:** `dead-bystander-ends-a-transactional-kafkajs`.

**Found by:** CI, in which `send-after-a-refusal-commits-half-a-transaction` failed once. It did so again in 2 of about 200 repeats.

**The cause.** KafkaJS looks its coordinator up before each request of a transaction, at a broker that it picks by chance from its last metadata. If it cannot connect, it picks again, up to six times, and never renews that metadata.
With one broker of three dead, that fails once in 729. A commit that fails leaves the producer in the state COMMITTING for good.

Any failed write renews the metadata. A producer that wrote to all leaders soon had one, but behind its [gateway](../gateway.md) it notices only the gateway's death. So the gateway has made this likelier.

**Not tried.** A gateway could refuse one write after each fence. That would be a needless refusal, of the kind that [has ended such producers before](refused-metadata-ends-a-transactional-kafkajs.md).

It breaks P59.
