# kafkajs-passes-the-admission-of-writes

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Eighteen producers each had eight sends of 200 KB under way to one partition, among six brokers with uplinks of 40 Mbit/s. In three runs 0.07 to 0.29 of the link's limit was confirmed, over 100 sends failed, and the log had more repeats than records.
With one send each it holds. 0.5.0 has it too, with 0.31 and 0.35, but with far fewer repeats. That breaks P62.

**The cause.** By reading, a write in a tunnel never waits for [its followers' accounts](../admission-by-delivery.md), which only the scheduler of sockets asks. The leader takes 4 MiB from each gateway.
The gateway fails the write after 4.5 s, even while its partition makes progress, and sends more, although the batch stays in the log.

**The fix.** A leader holds a tunnel's next write back by the same accounts (`gateway/admission.rs`), and tells its gateway so each second. The gateway then lets that client's writes, and those behind the full window, wait for their own time-outs.

**The tests.** The case, and `a_write_waits_for_a_full_follower_beyond_its_gateways_usual_patience`.

**The cost.** Tunnels wait in the order of their coming, and not fairly by tenant, in a queue beside that of the sockets. A broker with tunnels reads the accounts once more in each turn.
