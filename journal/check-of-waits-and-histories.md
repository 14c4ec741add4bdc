# An independent check of absent voters, ages, epochs and generations

It was made as [that of founding](check-of-founding-and-copies.md) was, and generations were tried at `98472bc5`. No story lost a record that nobody had given up.

## Found

**A dead voter can seem present in the simulator.** In seed 5002 of `1cca7f4d`, messages that a voter had sent 30 s before a blackout reached another after its restart. That one never missed it, so `shoal gone` had no absence to name.
In `86d0ed16` a voter counted as absent while its Raft messages were for an earlier run. That mended this seed, but 3 of 1,500 others still failed (3621, 4542 and 4822), probably because most messages name no run.
We took it back. Real control messages travel on connections that end with their process, so only the simulator delivers them to a later one, and [its check now allows for that](replaced-tests.md).

The advice that [an earlier check](check-of-absent-replicas.md#found) faulted is mended in two places, with no test: the status no longer says to start missing brokers if none is missing, and `shoal drain` names `shoal gone`.

**A librdkafka consumer hung** in 3 of 19 clusters of two brokers that were rebooted in turn within seconds, and in none of 8 with three. The records were in the log. Both debug logs end as the client retires a broker's thread with a question about an epoch open.
That fits [its known deadlock](bugs/librdkafka-deadlock.md), but we took no stacks.

## No operator was needed

All of these ran under load.

| Story | Longest write |
|---|--:|
| Three brokers reboot in turn, twice each, with only `/readyz` between them. Topics have one, two and three copies. Cleanly; by power cuts. | 1.1 s; 1.8 s |
| Two reboot in turn, and the third stops at once and stays away. 200 partitions, three orders. | 1.0 s |
| The controller's rack of six brokers falls silent, and the four others then reboot in turn. | 1.0 s |
| Six blackouts of six brokers, which return in any order up to 5 s apart. Every second one comes within 2 s of the last start. | 16.6 s |
| A blackout as a drain ends, or a second after that broker has stopped. It stays away. | 2.3 s |
| A blackout after a dead broker's copies were rebuilt. It stays away. | 1.1 s |
| After one `shoal gone`, a survivor reboots, the absentee is replaced, and there is another blackout. | 3.0 s |

## Ages, epochs and generations

| Story | Outcome |
|---|---|
| A retention of 40 s and timestamps ten days old, through 14 crashes, wipes and pauses. Each clock is set anew each time, up to 30 days ahead. | None of 159 records went early, and none stayed over 43 s. |
| The same retention across an upgrade from `cfeff3c`. | They went after 44 and 45 s. |
| A topic is made again three times under running clients, twice beside a crash. | Both clients went on, in order. Up to seven records that were read from the old topic, but not yet acknowledged, were retried into the new. |
| A leader is forced on a copy that lacks half of a compacted log with tombstones. The other two return under load. 300 to 20,000 uneven keys of 2 KB; in two runs of four, eight crashes follow. | As leader, each copy served exactly what the client's own model had. |
| Three batches of a compacted log are damaged on every copy, and given up. In two runs of three, five crashes follow. | All three copies served the same. A reader waited 15 to 27 s at the damage. |
