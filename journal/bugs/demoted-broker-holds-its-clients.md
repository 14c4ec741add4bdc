# demoted-broker-holds-its-clients

**Status:** fixed. **Kind:** E.

**Found by:** a run of [the harder target](../harder-target.md) in which one broker happened to get a twelfth of its core.

**How it showed.** The broker was demoted within 2 s, and its writers still waited for 13 s.

**The cause.** A stock client waits for the answer to its request, wherever the leader has gone. A turn reads all that the links have brought, and then gives clients 1 ms. A broker that cannot keep up with its links
therefore gave its clients next to nothing, although no write waited for those links any more.

**The fix.** A demoted broker gives its clients as much of a turn as all else took in the one before, up to 250 ms. Other brokers are unchanged.

One of six brokers was stopped for 46 ms in every 49, at 1/200 of the target on a shared machine. It was demoted after 1.4 s both times. In one run each, the longest write fell from 9.7 to 1.5 s, and the longest read from 9.7 to 1.8 s.
The test `a_demoted_broker_whose_links_take_all_its_time_still_gets_round_its_clients` has both behaviours.

**The cost.** A demoted broker with a crowd of clients catches up at as little as half its speed, until they have gone.
