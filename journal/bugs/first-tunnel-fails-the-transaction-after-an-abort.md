# first-tunnel-fails-the-transaction-after-an-abort

**Status:** open, no time. **Kind:** E.

**Feature:** transactions. **Title:** KafkaJS's transaction after an abort can fail with no fault.

**What is left:** After an abort, a transaction of KafkaJS fails if its way to a partition changes between two sends: with its first send to another leader, or with a new gateway. Abort it, and do it again.

**Met:** in one fault.

**Test:** `first-tunnel-fails-the-transaction-after-an-abort`.

**Found by:** an independent check of the gateway.

**How it showed.** A transaction writes to a partition that its gateway leads, and is aborted. The next writes there, then to another leader, then there again, and gets UNKNOWN_PRODUCER_ID. So does one whose gateway changes because it first writes to another topic. On 0.5.0 both commit, and the first does after a commit in place of the abort.

**The cause.** `AfterAbort::Watch` refuses a transaction's later batch that comes over another connection. Once a connection has used any tunnel, `passes_on` sends its batches for the gateway's own partitions through one too, which has another `ConnectionId`. By reading, a tunnel that is opened anew does the same.

**A fix to try:** Compare the client's connection in `Writers::guard`, and not the tunnel. A new gateway needs more than that.
