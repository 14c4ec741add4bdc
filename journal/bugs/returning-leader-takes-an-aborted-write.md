# returning-leader-takes-an-aborted-write

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A leader was off the network just as librdkafka sent it its first two batches. The producer aborted, and wrote one at the next leader. When the first led again, TCP delivered both, and the second was committed.

**The cause.** A broker that leads again closed an old connection only if it had seen a write of that producer and epoch to that partition.

**The fix.** It also does so for any connection from before its term, if this run has led the partition before. A first term closes nothing, so an ordinary failover costs KafkaJS no connection.

**The tests.** The case of this name, and `reuse::a_broker_that_leads_again_closes_an_old_connection_that_it_has_had_no_write_over`.

**The cost.** One more connection for a producer whose transaction is open across such a move.
