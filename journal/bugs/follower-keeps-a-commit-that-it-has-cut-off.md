# follower-keeps-a-commit-that-it-has-cut-off

**Status:** fixed. **Kind:** B.

**Found by:** the simulator, once its transactions met disasters.

**How it showed.** A leader was forced whose log had a transaction's records and not its commit marker. It aborted that transaction. A follower cut the marker off and set it aside, and went on serving the records as committed. Both were in sync, so readers got the records or not, by whom they asked.

**The cause.** A log remembers where a committed transaction began only until its marker is below the high watermark. After a deeper cut it could not open the transaction again.

**The fix.** If a follower's log ends where an election may have lost records, and the leader has a transaction open there, the leader sends its own knowledge of transactions at the start of the session. It already did so after records were given up, so nothing new is sent.

**The tests.** `a_follower_that_cuts_off_a_commit_which_a_forced_leader_lacks_gives_the_transaction_the_leaders_outcome` in `testing/sim/tests/scripts/transactions.rs`. Every seed with transactions now compares the outcomes on all replicas.

**The cost.** After a blackout, one more message to each follower of a partition that has an open transaction.
