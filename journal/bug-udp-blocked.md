# udp-blocked

**Status:** partly fixed. **Kind:** E.

**What is left:** While UDP is blocked between brokers, nobody is fenced, demoted or let back after a fence, no dead broker is rebuilt, and `shoal status` does not say why. Writes go on, but a leader whose disk crawls keeps them waiting (the case `crawling-leader-without-udp`). Open UDP on the peer port. `lost_leaders::a_dead_broker_is_fenced_while_udp_is_cut` is expected to fail.

A firewall dropped UDP between brokers, a leader crashed, and no write was acknowledged for all 30 s of the case. The witnesses ping and report only by UDP, so no verdict had a majority.

[The followers' word](lost-leaders.md) now moves the leader, which then drops the dead broker. `lost_leaders::a_leader_that_crashes_while_no_witness_can_see_is_replaced` shows it. It fails with the fix taken out. The case holds.
An independent check found that a leader whose disk hung still kept its partition. It now resigns after 8 s.
We did not send the witnesses' pings by TCP. Starved voters look blind too, and would be given that work when they can least do it.
