# older-sarama-fails-its-transaction-after-an-abort

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** Sarama 1.45 sent 200 records to four partitions in each transaction, and aborted every third. Of about 24 transactions after an abort 21 failed, with UNKNOWN_PRODUCER_ID or "message out of sequence added to a batch". In the case the next transaction of that producer failed as well, with REQUEST_TIMED_OUT. No record was lost. No release had this.

**The cause.** Its first write after an abort is [refused once](../repeats-as-proof.md). That release does not keep its sequences in order if a batch is retried while later records are queued. It used to meet that only in a fault. `older-sarama-goes-on-after-aborts` has only two records for a partition, and does not show it.

**The fix.** Sarama is asked again only if no batch of the aborted transaction has come to that partition. Otherwise it is watched.

**The tests.** `sarama_and_franz_go_are_asked_again_only_if_nothing_of_the_aborted_transaction_has_come`, and the case of this name.

**The cost.** [A late write and a change of leader](renamed-sarama-passes-for-kafkajs.md) together get past the watch.
