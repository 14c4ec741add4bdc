# peer-flood-replaces-controller

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** A flood at the peer port can have the controller replaced.

**What is left:** A flood at the peer port still takes processor time, and a controller that it starves for a second is replaced. While it keeps the kernel's queue full, no new connection between brokers gets through, and a stalled broker seems dead to a voter that has no connection each way with it. Keep that port behind a firewall. `nor_is_one_with_which_there_is_no_standing_connection` is expected to fail.

**Met:** under attack.

**Test:** `nor_is_one_with_which_there_is_no_standing_connection`.

**Found by:** a run of the fault tests. The survey of `a6a1108` lists it as reported of later work.

It was seen in one of 16 runs of the fault test, on a machine that was far short of cores ([scheduler](../scheduler.md#a-second-round)).

**A cause.** Voters tell a stalled controller from a dead machine by knocking, and replace one that is silent for 100 ms and whose kernel ignores the knocks. A kernel whose queue of connections is full ignores them too. So during a flood,
any stall of 100 ms replaced the controller. The case `peer-flood-replaces-controller` fills the queue during a stall of 700 ms, and failed in three runs of three. We cannot show that this caused the run that was first seen, but it fits.

**Fix.** Each knock now comes with an empty message on a standing connection, and the kernel's acknowledgement of that counts as an acceptance (`server/src/control/probes.rs`). No stranger can fill a standing connection.
The case then held in six runs of six, on a machine with four times more work than cores. The test is `a_stalled_broker_whose_queue_strangers_have_filled_…`, on sockets, and it failed without the probe.

**A first attempt** sent the probe with the second knock, on the witness's own connection. The case still failed in four runs of six. A kernel that has lately received bytes holds its acknowledgement back for 40 ms, and the voters wait
for only 50. The probe now goes with the first knock, on the connection that the other broker dialled, which is idle in that direction.

An independent check found that a broker took each probe for a message of another version, and logged a false warning. Probes are now dropped where they arrive, and the same test failed without that.

**Cost.** An empty message for each knock. Earlier versions ignore it, and warn once that the cluster is mixed. It takes a connection each way, which a controller has with its voters, and two other brokers may lack. The simulator's kernels have no queue, so it sees none of this.
