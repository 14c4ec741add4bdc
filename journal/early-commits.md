# Early commits: one and a half round trips

**The problem.** A write is acknowledged once every in-sync replica has synced it, and then has synced that it is committed. A follower learnt the second from its leader, so a write took two round trips: 4 of the 5.9 ms
of a lone write between zones 2 ms apart. [One round with one sync](one-round.md) breaks promises. An independent check of 0.4.0 went through the designs for one record, and found one that keeps them all: every replica tells every other of its sync.

**The decision.** Both syncs stay, and the followers work out the commit for themselves.

| In sync | What a follower waits for before its second sync | Round trips |
|---|---|--:|
| 2 | Its own sync, and the leader's word that it has synced (`Delegated`). Both come at about the same moment. | 1 |
| 3 | Those, and the word of its *fellow*, the other follower (`FellowSynced`) | 1.5 |
| More; or one is joining, suspect or full; or a follower was lately slow | The leader's high watermark, as before | 2 |

The leader's side of the acknowledgement has not changed: it waits for every `Saved`. With three in sync it still sends its high watermark at once, so a write takes the quicker of the two ways, and no timer chooses.

## What could go wrong, and the rules

A follower can now know of a commit that its leader never hears of. An earlier note had called that the obstacle: "a follower would have to know every replica that its leader waits for, including one that is just joining".
It need not. The leader names who counts when it delegates, and afterwards takes everything that it has delegated to be committed.

| Rule | Without it | Shown by |
|---|---|---|
| The leader delegates only what it has synced; a follower commits, and tells its fellow of, only what it has | A crash and an old disk take back a commit | The model, three rules |
| A follower waits for its fellow | The fellow is elected without the record | The model, a script |
| Nothing is delegated while a replica is joining or suspect | It is admitted without the record | The model |
| A replica is vouched for only with all that was delegated | The same | The model, a script |
| A deposed leader makes way only for a log with all that was delegated | An old disk wins | The model |
| A word counts only in its pairing, which ends with either session | What the fellow's last run said speaks for its old disk | The model |
| A word names the receiver's session | A reverted leader gives out the same offset and pairing again | Reasoning only |
| A leader cuts no tail, for a full follower, that another may have committed | A false alarm, or a leader that takes itself for reverted | A script |
| An early commit goes to the WAL and the checkpoint, but readers see it only when the session ends. The leader learns of it as the next begins. | A consumer at a follower gets ahead of the leader's latest offset | Three scripts |

`shoal_model::replicas` has delegations and words that arrive however late or never, beside its elections, changes of the ISR, crashes, old disks and damage. It catches eight planted mistakes. It has no reverted machine and no full disk.

| Three replicas, one election and one write, with | States |
|---|--:|
| a rollback and a change of the ISR; the same with damage | 0.75; 0.87 million |
| a crash and a rollback; two elections and a change | 1.1; 1.5 million |
| a crash, a rollback and a new member*; three crashes* | 3.7; 1.7 million |
| two writes and two delegations, with two changes*; with a rollback* | 0.6; 9.9 million |
| two replicas, two writes, a rollback and three elections* | 15.3 million |

\* Only with `--ignored`.

## Options

These are by reasoning, unless they have a figure.

| Question | Chosen | Not chosen |
|---|---|---|
| Who says which replicas count | The leader, after its own sync | With each batch: more bytes, and the leader's sync needs a word anyway. |
| When a follower tells its fellow | At its own sync | Once it has the leader's word too, which would save a message. But a busy leader's word comes a turn later, which is all that there is to gain on a quick network. |
| How words are counted | By partition, once for each sync | By link, as [confirmations](progress-by-link.md) are. A follower would need its fellow's numbers, refusals and link, and several deciders would each need a count. |
| The leader's high watermark with three in sync | Always sent | Only after a timer. A cut between two followers would then cost each write 25 ms. |
| The same with two | Left to the next batch or review, since the delegation travels on the same link | At once: two more packets for each write. |
| What a follower's readers see | The leader's high watermark | The early commit. It is half a round trip sooner, but ListOffsets at the leader could then be behind what was read. |
| A replica that is joining | Two round trips meanwhile | A bar for each follower. It is more state, for the moments in which the controller answers. |

## Figures

One build with delegation off and on in turn, on a quiet 32-core machine: three brokers of two cores, one-record requests, 3 s each. It already gathered only on demand, so the gain is this change's alone. It was built with `lto = "off"`, so its CPU is above a release's.
Each figure is the median of three runs, with the worst in brackets. CPU is that of all brokers for one write.

| | Round trip | Median, ms: off | On | p99: off | On | CPU, µs: off | On |
|---|--:|--:|--:|--:|--:|--:|--:|
| A lone write, on disk | 2 ms | 5.88 (5.96) | **4.61** (4.61) | 7.1 (7.9) | 5.5 (5.7) | 2,085 | 2,184 |
| The same, two in sync | 2 ms | 5.63 (5.63) | **3.22** (3.27) | 6.3 (6.5) | 4.1 (4.1) | 1,424 | 1,157 |
| A lone write, on disk | 0 | 1.24 (1.27) | 1.19 (1.20) | 2.3 (2.5) | 2.3 (2.3) | 1,407 | 1,421 |
| The same, two in sync | 0 | 1.01 (1.06) | 0.90 (1.00) | 1.9 (1.9) | 1.9 (2.0) | 926 | 832 |
| 5,000 a second, on disk | 0 | 2.29 (2.42) | 1.87 (1.90) | 5.4 (7.2) | 3.7 (6.4) | 289 | 288 |
| 15,000 | 0 | 2.80 (2.84) | 2.22 (2.26) | 6.1 (9.8) | 5.6 (9.3) | 111 | 115 |
| 15,000 | 2 ms | 7.07 (7.07) | 5.63 (5.63) | 11.8 (12.5) | 9.6 (10.9) | 114 | 117 |
| 50,000 to 3,000 partitions, in memory | 0 | 7.07 (8.05) | 6.78 (7.38) | 20 (39) | 20 (25) | 59 | 60 |
| The same | 2 ms | 12.4 (12.7) | 10.4 (10.7) | 36 (37) | 28 (33) | 62 | 60 |
| 15,000 to nine brokers of one core, in memory | 0 | 1.00 (1.06) | 1.09 (1.09) | 2.3 (2.8) | 2.5 (2.8) | 383 | 391 |

The floor of the first row is 3 ms of wire and two syncs, and that of the second 2 ms and two syncs. A whole write on loopback takes 1.2 and 0.9 ms, so each is within 0.4 ms of its floor.

| As many as 3,000 connections can write, in memory: thousands a second to each leader | Off | On |
|---|--:|--:|
| 96 partitions | 54.3 (53.8) | 61.8 (55.8) |
| 3,000 partitions | 44.3 (42.6) | 42.3 (40.7) |
| 3,000 partitions of two copies | 57.8 (49.5) | 58.6 (55.7) |
| 900 partitions, one core a broker | 35.5 (33.4) | 35.0 (32.7) |

We put the 4% over 3,000 partitions down to look-ups of roles and logs, which lead the profile there. About half of the added ones have since been taken out, but **that was not timed.** If a loss remains, followers should
stop telling each other while their data thread is full. Neither `rack-loss-stock` nor hundreds of brokers were timed, and packets were not counted. By reasoning no link is added, since fellow followers were linked already, and a sparse write takes up to three more packets for each follower.

## A slow disk and a stalled controller

Nothing was changed for these. Among nine simulated brokers, whose calm p99 is 8.4 ms:

| In a minute | p99 | Writes over twice the calm p99 |
|---|--:|--:|
| One disk takes 300 ms a write throughout | 9.3 ms | 0.87% |
| The controller's disks do | 10.1 ms | 0.97% |
| The controller stalls for 2 s | 8.9 ms | 0.73% |

The margin is thin. Each second for which a broker of nine keeps its leaders costs 0.19% of the minute's writes, a stall of 2 s may move none, and the slow disk's leave after 4.5 s. `slowest_waits.rs` holds the first row and the last. Real processes were not timed.

## What went wrong

- **We expected no gain on a network of microseconds,** and had sketched three ways to measure a link's distance. But a hop also waits for the receiver's turn, and a light load gains a fifth. Distance is the wrong fact to choose by.
- **A link of 12 KB/s had no room for the words.** After its broker had been relieved of its leaders, the p99 was 13 ms where it had been 10.4, and `a_broker_that_stays_slow_in_any_way_is_routed_around` failed with every dice. A broker that is held down is now not paired.
- **The first rule for cutting a tail** took a full follower's end as the bound of all early commits. That is wrong for a suspect, which may have had more. The leader now remembers what each follower may have committed, until that opens a session and says.
- **We missed a promise that had rested on the old order.** An acknowledgement used to imply that every follower had the commit in memory. A record of real clients found a follower's answer whose high watermark was below an acknowledged record. Whoever tells a client of an end from a follower's log must now ask `Log::has_early_commit`.
- **Three of our scripts passed with their bug planted.** In two the controller had dropped the follower that the leader was meant to misjudge, and in one the leader learnt of the commit by another way.
