# The default bounds, beside the freight network

**The problem.** One default [did not hold the brief's size](bugs/steady-producers-of-the-brief-are-refused.md): 300 brokers of 400 replicas, 40,000 partitions and 4,000 producers. So we worked out the others, each for the worst way to spread that load.
The brief gives no number of consumers. We took one member for each producer.

The rows that are marked † were tried at that size on one broker: the first by its own case, and the others by `lab/cases/operations/default_bounds.py`. The rest is arithmetic.

| Bound | Default | The brief needs | Room |
|---|--:|--:|--:|
| Producers' state on a broker † | 1 GiB, and was 256 MiB | 435 MB, and up to 2.2 GB until batches of old leaders are forgotten | 2.5, or 6 once shrunk |
| Producers of one batch on a broker | 256 MiB | 179 MB, if all begin at once | 1.5 |
| Producers' state in one partition † | 16 MB | 1.1 MB, and 5.6 after many changes of leaders | 3 |
| Members of a group † | 5,000 | 4,000 | 1.25 |
| Members of a share group † | 5,000, and was 1,000 | 4,000 | 1.25 |
| Partitions in a transaction † | 50,000, and was 20,000 | 40,000, if one wrote to all | 1.25 |
| Pairs of a member and a topic | 250,000 | 4,000 for each topic | 62 topics |
| Partitions of a share session | 50,000 | 133 | 375 |
| Memory of a group † | 64 MiB | 5.8 MB, if it reads everything | 11 |
| Memory of a broker's groups | 256 MiB | The same for each | 46 such groups |
| Fetch sessions on a broker | 250,000 partitions | 400 for each group | 625 groups |
| Fields of a request † | 524,288 | About 200,000, to commit all | 2.6 |
| Unanswered writes † | 64 MiB | 31 MB, at five small ones each; more only wait | 2 |
| Connections that have yet to log in † | 16,384 | 8,000, after a broker's restart | 2 |
| TLS handshakes at once † | 4,096 | The same 8,000 | The rest wait |
| Transactional ids at one coordinator | 380,000 | 4,000 | 95 |
| Aborted transactions on a broker | 5 million | Depends on the retention | |
| Partitions of a cluster; replicas of a broker | 1,000,000; 200,000 | 40,000; 400 | 25; 500 |

[Two bounds had no room](bugs/briefs-size-passes-two-bounds.md), and were raised. **Our wrong guess** was the third. 8,000 clients from as many addresses, with TLS and SCRAM, were all inside after 24 s, and none had to connect again: those that do not fit wait in the kernel's queue.
Their threads were Python's, on crowded cores, so a sharper burst may fare worse.

4,000 members fit in a classic group with 400 topics each, and in a consumer group of KIP-848 with eight topics and all 40,000 partitions. They cannot all subscribe to more than 62 topics there.
