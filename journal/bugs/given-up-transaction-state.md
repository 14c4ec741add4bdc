# given-up-transaction-state

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** In the case, a broker with one of a transaction's two partitions was away during the commit. Its copy of `__transaction_state` was then forced to lead, and the other two were wiped. Only one of the two records could be read as committed.

**The cause.** The coordinator had the transaction as open, and aborted it. It also went on with numbers and epochs that the partitions had already seen, and so refused.

**The first fix,** in 0.4.0, asked the partitions on record for their last markers. A transaction still ended in part if the log had lost some of its partitions too, or if its commit was not the producer's last marker in any partition with a leader.

**The fix.** [The coordinator holds an inquest](../inquests.md). It asks every partition, completes a commit that is found, and likewise an abort. Otherwise readers wait for `shoal transaction resolve`. This needs cluster version 12.

**The tests.** The case, `lost-decision-waits-for-an-operator`, `a_lost_commit_is_found_behind_a_later_marker`, and the others of `api/tests/api/transaction_coordinator/lost_decisions.rs`.

**The cost.** After such a loss every producer of that partition of the topic is fenced, and some transactions need an operator.
