# Moves are bounded by bytes, leaders by a share, and the scrub by a deadline

**The problem.** Three kinds of upkeep went at fixed counts. A survey gave a broker 8 replicas and 16 leaders, so draining 2,000 empty replicas took 68 s (Kafka: 9 s), and 6,700 leaders took 145 s to return.
The scrub read 2 MB a second, which is 55 days for 10 TB.

## Moves

A broker may have 4 GB arriving. A replica counts for at most an eighth of that, so eight large ones still come together, and no more than 512 come however small they are.
The controller does not set the speed: [the senders do](catching-up.md).

We did not build a stored plan that starts each move when another ends. With hundreds of moves in a survey the pause between two no longer matters, and [surveys need no repair](self-repair.md).

## Leaders

A step gives a broker a twentieth of the partitions that prefer it. A share of those that still wait would slow down towards the end, and take five times as many steps for 6,700.

## Replicas that owe a compaction

A returning follower promises to compact before it is vouched for, and could then be made leader while its readers had to wait: 19 to 85 s in an independent check.

| Option | |
|---|---|
| Vouch only once it has compacted | It covers every election, but keeps a third copy out of the ISR for the whole pass. |
| List such logs in the usage report (`dfb1460a`) | Built first. A report comes up to 2.5 s late, so ElectLeaders won the race, and elections do not see usage. |
| **A request of its own** | It leaves before the follower's promise is synced, is repeated twice a second, and is forgotten after 1.8 s. |

Homecoming, moves for load and ElectLeaders wait for such a replica. Any other election prefers one that owes nothing. A lost request, or a new controller's first half second, costs readers only time.

## The scrub

Each step is followed by a pause in proportion to its share of all that is stored, so a pass ends within `scrub.period.ms`. It reads ranges as a transfer does, and no longer passes through the memory of consumers' reads.
A day would take 116 MB a second at 10 TB, which is half of a plain cloud disk for ever. Three days take 39.

## Measured

Three runs each on a busy machine, Shoal and Kafka in turn. The release's figures are an independent check's.

| | Release | Now | Kafka | Writers' p99 in ms, and their usual one |
|---|--:|--:|--:|--:|
| Draining 2,000 replicas | 68 s | 4.4, 4.6, 4.2 s | 9.3, 8.9, 7.6 s | 34 (45), 30 (38), 29 (19) |
| Leaders return, 20,000 partitions | 145 s | 10.4, 10.4, 10.3 s | not run | 55 (27), 25 (8), 43 (16) |

Both include the 3 s for which the broker must serve first. In the second row writers wait two to three times as long as usual. That covers the opening of 20,000 sessions too, and we have not told the two apart.
