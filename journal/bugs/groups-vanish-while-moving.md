# groups-vanish-while-moving

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the clients, and one of the promises.

If a group's coordinator moved while the command ran, `shoal group list` left the group out and exited with 0, and `shoal group describe` said that there is no such group. A clean restart or a pause of 4 s was enough.

**The cause.** The command asked each broker for its list, and [then checked](no-such-group.md) that it had asked every coordinator. But the new coordinator may have answered before the move, and the old one after it.

**The fix.** Shoal's tools add a tagged field to ListGroups, and a broker then says in its answer which partitions of `__consumer_offsets` that very list does not cover. A group is absent, or a list is whole, only if the answers leave no gap.
Otherwise the command fails and says to try again, and the dashboard says that some groups may be missing. A group that two brokers have listed is shown once.

**The tests.** The case failed before the fix, and holds with it. `groups::lists_that_a_moving_group_slips_between_…` tests the broker's part.

**The cost.** The commands may fail during a move. Other clients do not send the field, and see no difference. Their lists can miss a group that moves between two answers, since Kafka's protocol has no way to say so.
A broker of an earlier version does not answer the field, and is believed as before.
