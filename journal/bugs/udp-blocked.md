# udp-blocked

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

**How it showed.** A firewall dropped UDP between brokers, a leader crashed, and no write was acknowledged for all 30 s of the case. [The followers' word](../lost-leaders.md) then moved such a leader.
But nobody was fenced, demoted or let back after a fence, so a leader whose disk crawled kept writes waiting while `shoal status` said Healthy (the case `crawling-leader-without-udp`).

**The cause.** The witnesses pinged and reported only by UDP, so no verdict had a majority.

**The fix** (`membership/src/fallback.rs`). When a machine that takes connections has answered no ping for 300 ms, one ping goes by TCP too. A pong returns the way that its ping came. While only TCP works,
everything between that witness and that broker goes both ways: pings, reports, hints, complaints and questions about the date. The first pong by UDP ends that.
`shoal status` says Degraded at either of the two, and names the other. Gossip has no such fallback, since it would need a connection between every two brokers.

We had rejected this once, because starved voters look blind too, and would get more work. A peer that is only starved answers by UDP no later than by TCP, so it costs one trial for each 300 ms at most.

**The tests.** The four scripts of `sim/tests/scripts/without_udp.rs`, each of which we saw fail without the fix. The seeds now draw cuts of UDP, and their check of the 15 s takes no such cut for an excuse.

**An independent check** stalled leaders, followers and voters while UDP was cut, also with a blackout and with starved voters, in the simulator. It found nothing. The tests of `membership` itself drop every copy by TCP, so only the simulator and the cases try the fallback.

**The cost.** Two new kinds of message, which a broker of an older version ignores with a warning. A broker that is stalled gets a few pings by TCP. While UDP is blocked, each voter keeps a connection to every broker, a lost packet delays the
pings behind it, and the cluster is not called Healthy. This has run with up to seven real brokers and with up to twelve simulated ones, and not at 300.
