# client-of-a-whole-minority-stays

**Status:** fixed. **Kind:** C.

**Found by:** a run of all the cases.

**How it showed.** Two brokers of five were cut off together. A client that also used a partition which lies wholly among them, or a librdkafka whose only seed was among them, could stay with an old leader for over a minute.

**The cause.** Clients ask a broker to which they are connected. So each [hang-up](two-cut-off-brokers-keep-their-producers.md) is only a chance that one asks elsewhere, and none for a client that connects again at once.

**What failed.** We named no leader for a partition that needs a broker beyond the cut. Each case then held in six runs of six, but it had only one client.

**The fix.** A client does connect to whoever is named as a leader. So from a connection's fourth answer behind a cut, Metadata names an in-sync replica beyond the cut, as FindCoordinator does (`api/src/cluster/stopped_leaders.rs`).
That one leads, or refuses the request and gives the leader with a later epoch. Connections are told different replicas, since one may be down. A tool that asks once is still told that there is no leader.

| Wrote again | No leader named | A replica beyond the cut named |
|---|---|---|
| 12 producers of Java that also write to a whole partition | 7 within 60 s | all within 8 s |
| 24 of librdkafka with one seed | 22 within 60 s | all within 4 s |

Each figure is of one run.

**What was not built.** A throttle time in the answer makes Java ask another broker. But it would hold up the writes to the whole partition, and the other broker may be on the same side.

**The tests.** `a_client_that_keeps_asking_brokers_that_are_cut_off_together_is_sent_beyond_the_cut`, and the cases `client-of-a-whole-minority-stays` and `two-cut-off-brokers-keep-librdkafka`. Those had one client each, and failed only by chance. They now have 16 and 24, of which all must go on.

**The cost.** The named leader is a guess. If that machine is silent, a client may wait out its own time-out for it after the partition is served again, as for any leader that dies. KafkaJS is told no guess.
