# older-sarama-fails-its-transaction-after-an-abort

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** Sarama 1.45 fails its transaction after an abort.

**What is left:** With no fault, most transactions of Sarama 1.45 that follow an abort fail, if it sends records without awaiting each. Its next one there can fail too. Make a new producer after an abort, or use Sarama 1.62.

**Met:** in one fault.

**Test:** `older-sarama-fails-its-transaction-after-an-abort`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** Sarama 1.45 sent 200 records to four partitions in each transaction, and aborted every third. Of about 24 transactions after an abort 21 failed, with UNKNOWN_PRODUCER_ID or "message out of sequence added to a batch". In the case the next transaction of that producer failed as well, with REQUEST_TIMED_OUT. No record was lost. Release 0.5.0 does not have this.

**The cause.** Its first write after an abort is [refused once](../repeats-as-proof.md). That release does not keep its sequences in order if a batch is retried while later records are queued. It used to meet that only in a fault. `older-sarama-goes-on-after-aborts` has only two records for a partition, and does not show it.

**A fix to try.** Ask for the repeat only if a write may have been given up, as when the producer has changed its connection, or the aborted transaction left the partition empty. Either misses some late writes, so weigh them by the cases of late writes.
