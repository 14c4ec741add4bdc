# write-of-a-dead-kafkajs-undoes-a-later-one

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** KafkaJS sent a record during a cut of one second, and was killed. Half a second later another producer had a record confirmed in that partition. The first was stored behind it, in six runs of seven.
It came first without the cut, and on 0.5.0, where the client writes to the leader. That breaks N8 and P16.

**The cause.** A leader begins a tunnel's request as it arrives, and the gateway's `Close` lies behind it in the same stream. Nothing asks whether its client is still there, although the gateway has long known.

**The fix.** Each request in a tunnel bears the gateway's time. A write that took 100 ms longer than the tunnel's quickest message begins only once the gateway has said that the tunnel is still open (`gateway/lateness.rs`).

**The tests.** The case, and `a_write_that_was_stuck_on_its_way_to_the_leader_is_stored_only_if_its_client_is_still_there`.

**The cost.** On a congested link a write takes a round trip more. The gateway's word is believed however late it comes, or such a link would carry nothing. So a second cut within that round trip is not noticed.
