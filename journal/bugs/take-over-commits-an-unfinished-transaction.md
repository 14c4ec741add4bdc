# take-over-commits-an-unfinished-transaction

**Status:** fixed. **Kind:** B.

**Found by:** seed 1559 of the simulator at `967bd31c5`. It has not been shown on real processes.

**How it showed.** Two of three brokers were lost, and the survivor had been cut off as a partition's leader. After the take-over a committed reader got a record whose write had timed out, and which nobody had asked to commit. It breaks X2.

**The cause.** The deposed leader had the previous transaction open, since its marker went to the new leader. The next transaction's write needed no permit there, and joined it. The survivor also had the previous decision, whose marker then committed both.

**The fix.** A producer begins its next transaction only once the marker is committed, so such a batch lies beyond the high watermark. A replica that is about to lead after a take-over or an override looks there for a batch that has joined an open transaction.
It sets its log aside from that batch on, and cuts it off (`may_lead` in `replication/src/safekeeping.rs`). It does so if it wrote that batch as a leader, or was forced, or was elected among restarted replicas. [A trusted follower does not](follower-of-a-deposed-leader-keeps-a-joined-write.md).

| What lost, on reading | Why |
|---|---|
| Abort the whole part | It drops confirmed records of a confirmed commit, although they are all there. |
| Leave it in doubt | An operator can only commit or abort the whole part too, and both are wrong. |
| A read barrier before each later batch of a transaction | It removes the cause, but costs every explicit transaction a round trip for each write. |
| Cut in every new leader after a take-over | A trusted follower of three cannot have such a batch, and consumers may have read its tail. |

**The test.** `a_deposed_leader_that_takes_over_commits_no_write_of_the_next_transaction`, with and without a reboot. Without the fix it committed both records. We had expected an override in that history, but it has only a take-over and an election.

**The same mistake.** [The reminders of aborts](forced-leader-commits-an-aborted-record.md) counted only after an override, though a take-over can bring back a leader that has missed a marker too. Now they count after both. `so_does_a_leader_that_a_take_over_has_brought_back` fails without that.

**The cost.** The batch may be of the open transaction after all, and the lost brokers may have confirmed it and others behind it. Those are then lost with all else that only they confirmed, but are kept in a file that the status shows. A consumer that is not `read_committed` may also have read the last of them. The partition has no leader until that is written, which takes room.

**The seeds' check sees it only by chance,** since it waives this after lost records. Keeping such a record with its original made the seed pass. A second reader found that weaker, so it was taken back.
