# given-up-transaction-state

**Status:** partly fixed. **Kind:** B.

**What is left:** After records of `__transaction_state` are given up, transactions can still end in part. That takes a log that has also lost some of the transaction's partitions, or a commit that is not the producer's last marker in any partition that has a leader.

**Met:** in rare faults.

**Test:** `a_lost_commit_is_found_behind_a_later_marker`.

**Found by:** an independent check of 0.3.0. It read the journal and the code.

**How it showed.** In the case, a broker with one of a transaction's two partitions was away during the commit. Its copy of `__transaction_state` was then forced to lead, and the other two were wiped. Only one of the two records could be read as committed.

**The cause.** The coordinator had the transaction as open, and aborted it. It also went on with numbers and epochs that the partitions had already seen, and so refused.

**The fix.** While a loss alarm is open, a new coordinator asks the partitions of each open transaction for their last markers, before it decides anything about it (`transactions/src/inquest.rs`).
If one has that transaction's commit, the others get it too. If one has any marker that the log lacks, the producer is fenced. And the next start of each id gets a new producer id, so no number is used twice. This needs cluster version 11.

**Why not more.** A log remembers only each producer's last marker, and an open batch does not say its transaction's number. So a partition that the coordinator does not have on record may hold a later transaction, and must not get the commit.

**The tests.** The case, and `api/tests/api/transaction_coordinator/lost_decisions.rs`.

**The cost.** Two new messages. While any alarm is open, a coordinator's move holds open transactions up for one more round trip, and a producer that is replaced afterwards is told INVALID_PRODUCER_ID_MAPPING in place of PRODUCER_FENCED.
