# explicit-franz-go-waits-after-each-abort

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** A transaction of one record took 5.0 s after an abort. A producer that aborted every third transaction ended 14 where it had ended 75. No release had this.

**The cause.** Its first write after an abort is [refused once](../repeats-as-proof.md). franz-go retries a refused batch only after it has asked for metadata, which it does at most every 5 s.

**The fix.** It is treated [as Sarama is](older-sarama-fails-its-transaction-after-an-abort.md). That it takes a new epoch whenever it gives a write up was not shown.

**The tests.** `sarama_and_franz_go_are_asked_again_only_if_nothing_of_the_aborted_transaction_has_come`, and the case of this name.

**The cost.** It still waits after a transaction that added the partition and wrote nothing there.
