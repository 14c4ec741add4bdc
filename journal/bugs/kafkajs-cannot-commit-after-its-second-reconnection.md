# kafkajs-cannot-commit-after-its-second-reconnection

**Status:** open, no time. **Kind:** C.

**Feature:** transactions. **Title:** KafkaJS cannot commit after its second reconnection.

**What is left:** Once KafkaJS has ended a transaction over a new connection, every later commit fails that is a connection's first request. It cannot abort then either, so committed readers wait until the transaction times out. Make a new producer.

**Met:** in one fault.

**Test:** `kafkajs-cannot-commit-after-its-second-reconnection`.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** In two transactions the idle connection to the coordinator was reset a second before the commit. No request was under way or given up. The first commit succeeded, and the second got COORDINATOR_LOAD_IN_PROGRESS. The guide to transactions admits this, but the known issues did not. Release 0.5.0 does not have this.

**The cause.** The first commit sets `may_have_copies_of_ends`, which stays for the producer's epoch. An end that is its connection's first request is then [refused once](../repeats-as-proof.md), and KafkaJS repeats none.

**A fix to try.** KafkaJS never sends an end twice, so its ends have no copies. Tell it from Sarama by the producer's earlier requests.
