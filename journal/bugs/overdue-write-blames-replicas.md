# overdue-write-blames-replicas

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the promises, in the audit's seed 920612 at `5be5a9b`. It had seen the same once at `d6bdc8e`.

**How it showed.** A write that had waited for 2.8 s was refused with NOT_ENOUGH_REPLICAS_AFTER_APPEND, while Metadata listed two replicas in sync. The documents promise REQUEST_TIMED_OUT for that. Clients retry both.

**The cause.** The run had cut the leader's half of the cluster off from both followers. One was dropped. The other was fenced while the write waited, and stayed in the ISR, which never shrinks below two. The leader chose its error
by the members that were live and had room, whereas clients are told the ISR on record. The record of the earlier run was not kept, so that one is not traced.

**The fix.** A write that runs out of time is told of too few replicas only if the ISR on record is too small (`replication/src/leader/in_sync.rs`).

An independent check made the same story on six brokers, and got that error for four writes of four. It took the audit's check to be wrong, and widened its excuse. That [was taken back](../replaced-tests.md#the-census-and-overdue-writes), since the brokers now meet the check as it was.

**The test.** `refusals::a_write_that_has_waited_for_a_fenced_member_of_the_isr_times_out` was seen to fail without the fix. The audit's run of 15 minutes was not repeated for it.

**The cost.** Such a write's error says less. Its retry is refused at once with NOT_ENOUGH_REPLICAS, as before, and Metadata lists the fenced member as offline.
