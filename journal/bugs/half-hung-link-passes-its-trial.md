# half-hung-link-passes-its-trial

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

**How it showed.** In seed 78067319 of `eaaf552`, the large packets to and from one broker were lost. It kept a partition for over 15 s, which took writes only for a moment every three seconds.

**The cause.** A link that follows a failed one is [on trial](../lost-leaders.md#what-a-working-link-is) until it has answered at the age of 1 s. But any frame counted as an answer. Each new link soon hung in one direction, and the peer's
own pings and batches went on arriving in the other, so the end that was not getting through believed in the link. The direction changed from link to link, and so neither end was on trial for the 4 s that make a peer lost.

**The fix.** Only credit ends a trial, which the peer gives for a ping or for batches that it has received (`replication/src/link/peer.rs`).

**The test.** `lost_leaders::a_leader_is_replaced_whose_links_hang_now_one_way_and_now_the_other` was seen to fail without the fix.

**The cost.** On an idle link a trial lasts until the next ping, which is up to half a second longer.
