# Turns in pairs: one syncs, the next sends

[Removed since](short-turns.md).

## The problem

With [a beat of 1 ms](gathering.md), a message cost about 72 µs of CPU, and its share of the beat another 44 (a fit to the
figures at 1 and 2 ms). Each beat pays for a sync, which is three sleeps of the journal's thread, and for a packet to each of six
peers. A longer beat is cheaper, but a write waits 2.8 beats in all: at the leader, at the slower follower, after that
follower's sync, and at the leader again.

## The idea

A follower has nothing to say until the turn after it starts a sync. So let one turn start the sync and the next do all the sending
(last in d52391c7). Clients are still read and answered in every turn. That halves the syncs and the packets between
brokers. By arithmetic a write then waits 4 ms for turns, against 2.8 at a plain beat of 1 ms and 5.7 at one of 2 ms. A broker
that is not pacing itself, or is behind, does both in every turn, and so does a turn that finds a slow sync finished.

## Figures

The steady load for 15 s after 24 s of warm-up, on 32 cores with nothing else running. The first three rows took turns. The rest of
the code is that of 29b3f97, and 9703ba8 is the last commit without pairs.

| | p50, ms | p99, ms | Read p99, ms | CPU a message, µs |
|---|---|---|---|---|
| Before this and [the allocator](allocator.md), fdabc4f | 10.3, 10.1, 10.8 | 18.2, 17.9, 22.5 | 20.3, 19.8, 24.1 | 134, 122, 132 |
| Beat of 1 ms | 9.5, 10.3, 9.9 | 13.6, 16.8, 14.6 | 17.8, 20.6, 19.0 | 105, 115, 111 |
| **Beat of 1 ms, in pairs** | 10.5, 10.6, 10.8 | 15.8, 15.0, 15.5 | 19.5, 19.4, 19.8 | 95, 96, 99 |
| Beat of 1.5 ms | 11.2 | 16.3 | 22.5 | 97 |
| Beat of 1.3 ms, in pairs | 12.1 | 17.6 | 23.0 | 91 |

Pairs save an eighth of the CPU for 0.7 ms at the median, and the p99 moved by less than it does between runs. A plain beat of 1.5 ms
saves as much for twice the wait, in its one run. We kept pairs, at 1 ms: a longer beat buys little more, and the wait ranks above the CPU.

We had reckoned on 83 µs, and with a full minute of warm-up it is 87 to 89. What is left does not follow the beat. In a profile a quarter of all time is sends, and two fifths of
that we take to be the kernel waking the client's idle virtual core, which on one machine is charged to the broker.

## Also tried, or only thought about

- **Fewer peers.** With two for each broker in place of six (`placement.peers=2`), sends fell from 29% of a profile to 25%. But two
  brokers then inherit all of a dead one's partitions, and do all of its rebuilding. It is a setting, and not the default.
- **Trickles.** A consumer of a few records is now answered every six turns, not four, and turns count at their real length, up to
  30 ms in all. Short of CPU, a broker used to answer every consumer in every turn. This rests on arithmetic: it was not measured alone.
- **Syncing on the data thread**, which would be asleep anyway, would save a hand-over. Not built: a hung disk would stop reads too.
- **Beats aligned across brokers** would need one sync for each cycle. Not built: it rests on synchronised clocks, and saves no packets.

## Not covered

The simulator has too few producers for a broker to pace itself, so it never takes turns in pairs. They only delay a frame or a sync,
which its network and disks do anyway. The yardstick's loads do take them, through every fault.
