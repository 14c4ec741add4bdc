# first-tunnel-fails-the-transaction-after-an-abort

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the gateway.

**How it showed.** A transaction writes to a partition that its gateway leads, and is aborted. The next writes there, then to another leader, then there again, and gets UNKNOWN_PRODUCER_ID. So does one whose gateway changes because it first writes to another topic. On 0.5.0 both commit, and the first does after a commit in place of the abort.

**The cause.** `AfterAbort::Watch` refuses a transaction's later batch that comes over another connection. Once a connection has used any tunnel, `passes_on` sends its batches for the gateway's own partitions through one too, which has another `ConnectionId`. By reading, a tunnel that is opened anew does the same.

**The fix.** A first tunnel no longer counts as a reconnection. [The gateway](../gateway.md) got that while this check ran on an earlier build. The case of this name failed on that build, and held in one run after.
