# kafkajs-cannot-commit-after-its-second-reconnection

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to transactions and the store.

**How it showed.** In two transactions the idle connection to the coordinator was reset a second before the commit. No request was under way or given up. The first commit succeeded, and the second got COORDINATOR_LOAD_IN_PROGRESS. No release had this.

**The cause.** The first commit sets `may_have_copies_of_ends`, which stays for the producer's epoch. An end that is its connection's first request is then [refused once](../repeats-as-proof.md), and KafkaJS repeats none.

**The fix.** That flag is gone. Such an end is refused only while the producer's own connection is still open at the broker.

**The tests.** `kafkajs_commits_with_a_new_connections_first_request_however_often_it_reconnects`, and the case of this name.

**The cost.** [A late end of a renamed Sarama](renamed-sarama-passes-for-kafkajs.md) counts if that has just lost its own connection too.
