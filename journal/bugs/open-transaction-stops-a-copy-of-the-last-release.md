# open-transaction-stops-a-copy-of-the-last-release

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes to copies.

**How it showed.** At a source of 0.3.0, a producer committed in one topic and then kept a transaction open in another. The copy had 0 of 101 records, without a warning, and `mirror --once` failed after 45 s. No release had it.

**The cause.** The open records might be a part of the committed transaction whose marker is late. The coordinators of 0.3.0 cannot tell, so the commit waited for as long as the transaction was open.

**The fix.** Where a source that is well cannot tell, the commit waits 10 s. The target then notes that those topics may be torn, as for a backlog, and the commit is written. The note goes when the open transaction has ended. By reading, that also covers a standby as a source, and a Kafka that hides the id. A producer that is known to be committing, or whose coordinator is silent, is still waited for.
DescribeTransactions would not settle it: a partition joins the next transaction before it has the last one's marker.

**The tests.** The case, and `open-transaction-stops-a-mirror-of-the-last-release`.

**The cost.** With such a source the commit is 10 s late, and a forced promotion during that transaction ends with 1 and tells of the doubt.
