# Guides of 20,000 words, in Kafka's terms

**The problem.** The guides had 34,200 words on 22 pages. An independent check of 0.4.0 could not find how to change a replication factor, and quoted sentences that it could not follow.
A third of the words were figures of builds from before 0.2.0 to 0.3.0, or told how a broker works inside.

**The rule.** A guide keeps what a user types, sees or must decide: commands, promises, limits, workarounds and upgrade steps. Sentences were left out, and not packed.

| What left the guides | Where it is | Why |
|---|---|---|
| Waits of each library in each set-up | [telling-clients](telling-clients.md#every-library-and-set-up) | Figures of an earlier release |
| Replays, rebuilds and compaction beside Kafka | [backlog-table](backlog-table.md#the-large-size) | The same |
| The speed of tiers, the mirror and transactions | [tiered-speed](tiered-speed.md#the-figures-of-030), [mirror](mirror.md#the-figures-of-030), [transactions](transactions.md#the-figures-of-030) | The same |
| Waits in an upgrade, with the agent and on Kubernetes | [upgrade-under-load](upgrade-under-load.md), [agent](agent.md#the-numbers), [helm-chart](helm-chart.md#what-has-run) | Of 0.3.0, or of debug builds on a busy machine |
| The sizing of 300 brokers | [older-figures](older-figures.md#the-sizing-guide-of-040) | It was of one deciding thread, without bundles |
| What strangers and users can cost, and the bounds on transactions | The manual's limits | They are for look-up |
| The read barrier, a fetch's budget, and how late requests are told | The manual's internals | A user decides nothing by them |
| Timers of floating addresses, the pace of transfers and moves, and the meaning of single counters | The journal's entries on each, and the reference of metrics | The same |

Four pages became parts of others. Stock clients, the agent and reading in one's own rack are in the page on clients, which now begins with the choice among four cures. Catching up is a section of the page on operations.

**What we did not do.** The runbook lost only a quarter, since its rare branches are what an operator needs when nothing else helps. Tables of messages keep the program's own words, such as "copy", so that a search finds them.
