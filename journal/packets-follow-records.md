# Packets follow the records

**The problem.** [At full size](where-the-time-goes.md) a record cost 4.9 packets, on a network that those packets filled, and a calm write took 281 ms. The goal was half the packets and a third of the wait.

**The result,** on one machine: a quarter to a half of the wait, but only an eighth fewer packets. Half is below the floor for these clients.

## What the packets are

Twelve brokers took 2,000 one-record writes a second each. As at full size, a link carried 250 of a leader's records a second, a producer's connection 3.75, and a reader's 37.
The switch was `lab/scale/fleet/toll.c` with `rehearse`'s tolls, and counted by port, length and Kafka's API key. The load was 0.5.0's `shoal bench`, for 5 s after 6, with data in memory. **The machine was shared throughout.**

| Packets for a record | Before, with no toll to speak of | Before, on the full network | Now | Floor |
|---|--:|--:|--:|--:|
| Requests to write, and replies | 1.95 | 1.92 | 1.95 | 1.95 |
| The client's bare ACK of a reply | 0.93 | 0.89 | 0.91 | 0.87 |
| The broker's bare ACK of a request | 0.18 | 0.89 | 0.17 to 0.62 | 0 |
| Fetches, responses and their ACKs | 1.53 | 0.36 | 0.44 | |
| Writes to links | 1.61 | 0.88 | 0.30 to 0.58 | |
| Bare ACKs on links | 0.39 | 0.14 | 0.05 to 0.14 | 0 |
| Pings and gossip, which a dozen brokers inflate | 0.11 | 0.13 | 0.11 | |
| **All** | **6.7** | **5.2** | **4.4** | **2.8** |

Batches, confirmations, commits, fellows' words and the barrier's questions were not counted apart. They already shared one frame for each link and turn, and nearly every turn had something for every link. So dropping one kind would have saved no packet.

**The floor.** A producer that writes to a leader every 267 ms cannot batch, so a record takes a request and a reply. Its kernel holds the ACK of that reply for 40 ms at most, and the next request comes so soon 13% of the time.
That makes 2.8 with no replication and no reader. Only more records on a connection lower it, which is a matter of placement or of linger.
The broker's own ACK is spared only if the reply leaves within 40 ms, and Linux has no option that lengthens that time.

**Why the wait was so long.** Links and readers are closed loops. They wanted 3.5 packets a record, and sent fewer only once the queues had grown enough to slow them.

## What we built

| | The signal | What it does | Only if |
|---|---|---|---|
| A gap on each link (`switchboard/beat.rs`) | A stamp's round trip, beyond the shortest ever and the time that it can have lain in a broker. The least of three counts. | Six times that passes between writes of under 16 KB, up to 16 ms. It shrinks by 5 ms a second. | The broker has a dozen producers. A gap is at most a sixth of the time between one's requests, and what gathers eight requests for each peer. |
| A rest for each consumer (`fetch/trickle.rs`) | The time from a response to its next fetch, beyond the shortest ever and 5 ms. The lesser of two counts. | 32 times that passes between trickles, up to 250 ms and the fetch's own wait. | Most links had a gap in the last 30 s. It ends where there is a fetch for eight writes. |
| `TCP_QUICKACK=0` after a reply that took 40 ms | | The next request's ACK waits for a reply again. | |

Stamps leave only in the same write as another frame, so they cost no packet. The gaps are left out of the queueing that [stretches the thread's beat](gathering-under-congestion.md), or each would keep the other up.

## Each by itself

One run each of a first version, which took its factors from the environment. It had no allowance for a broker's own turns.

| The link's factor; the consumer's | Write: p50, p99, ms | Read: p50 | Packets | Of them on links; brokers' bare ACKs |
|---|--:|--:|--:|--:|
| The old build | 289, 889 | 350 | 5.23 | 1.02; 0.89 |
| 0; 0, which leaves the ACK's option | 194, 630 | 234 | 5.22 | 0.98; 0.79 |
| 0; 16 | 222, 829 | 273 | 5.22 | 1.12; 0.77 |
| 3; 0 | 163, 264 | 221 | 4.35 | 0.52; 0.43 |
| 3; 16, without the ACK's option | 54, 196 | 129 | 4.61 | 0.80; 0.26 |
| 3; 16 | 62, 112 | 135 | 4.32 | 0.53; 0.30 |
| 6; 16 | 57, 123 | 126 | 4.32 | 0.67; 0.16 |
| 6; 16, shrinking at a third of the pace | 68, 135 | 133 | 4.30 | 0.38; 0.39 |
| 3; 32 | 47, 97 | 124 | 4.44 | 0.84; 0.10 |

So it takes both: the gaps relieve the brokers' machines, and the rests the load's. The option saves a tenth of a packet where writes are slow, and nothing that we could see where they are quick.

## Old and new in turn

The new build also has [the rest between syncs](resting-between-syncs.md). Other work left these cores no idle time.

| | Old | New |
|---|--:|--:|
| **The full network:** write, p50, ms | 313, 476, 326 | **75, 74, 77** |
| p99 | 926, 1,269, 594 | 141, 144, 126 |
| Read, p50 | 379, 584, 402 | 153, 157, 149 |
| Packets for a record | 5.24, 4.65, 5.02 | 4.36, 4.37, 4.41 |
| Brokers' CPU for a record, µs | 117, 94, 115 | 119, 118, 123 |
| **A quick network:** six brokers at 5,000 a second, p50 | 30, 43 | 43, 33 |
| The same with idle cores, at 2562ae200; once | 16.6 | 16.5 |
| Six brokers at 400 a second; once | 13.9 | 13.7 |
| A lone producer; once | 6.5 | 6.5 |
| 120 MB a second to three brokers; once | 87 | 74 |
| **`rehearse --rate 1500`,** with three or four times as many runnable threads as cores: the calm's p50 | 710, 649 | 153, 290 |
| Its packets | 5.05, 5.09 | 4.68, 4.51 |
| The rack's loss and return: p50 | 1,100, 1,000 | 423, 330 |
| Their p99, s; and when the fence was committed | 4.7, 3.8; 2.8, 2.3 | **6.2**, 2.0; **4.4**, 0.8 |

No write failed, and every record was found right. We did not trace the late fence. By reading, the wait for silence follows the longest spikes, which that machine had in plenty.
With idle cores the full network gave 56 ms and a p99 of 83, but for 152 µs of CPU: a broker whose writes no longer queue takes more turns.

In the simulator, three brokers whose packets take 8 ms longer write their links 350 times a second, and 1,974 times at version 12 (`gathering.rs`). A late consumer gets 3 responses a second.

## Options that were not built

| | Why not |
|---|---|
| The wait of writes as the signal | A gap would have to be a third of it, and a slow disk's writes would take 2.5 times as long for nothing. |
| The kernel's round trip | It includes the time for which the peer holds its ACK, and so a sync and the peer's own gap. |
| The round trip of gossip | It has one or two samples a second, of peers whose distances differ. |
| One frame in flight | A far zone would pay a round trip on an empty network. |
| Holding a reply for the next on its connection | That comes 267 ms later. |

## What went wrong

- **We began with the links' kinds of words.** Three quarters of the packets were the clients'.
- **Busy brokers looked like a queue.** On a quick network the first version made gaps, and a write took 21.7 ms in place of 17.6. An echo now says how long its stamp can have lain unread.
- **A late consumer is no proof.** It may sleep between polls, so only the links' queues allow a rest.
- **Gaps first needed a load worth a beat,** which is 1,300 requests a second. Near that they came and went, and the simulator counted twice the writes of version 12.
- **A stamp counted as a sign of life.** When a cut fell between it and its frame, a leader was content with a link that had brought no session. `an_idle_leader_that_two_of_three_followers_cannot_reach_gives_way` failed with most dice.
- **Other dice showed an older fault.** `a_long_tail_of_round_trips_causes_no_election_and_costs_no_copy` failed with 2 sets of 16, with and without stamps: a first spike of 1.05 s sidelined a broker.
  A follower's lateness is now excused up to 30 times the usual round trip, in place of 20, and all 16 pass. Above a round trip of 10 ms, writers bear a slow broker that much longer.

## Not covered

- If only the clients' side of the network queues, nothing changes. Nor does it for a consumer without a fetch session.
- A link or session that begins in a queue takes that for distance, until it has seen a quicker trip. One whose route grows longer gathers until it reconnects.
- Only `shoal bench` was measured, and TLS was not.
