# Old data travels as ranges, straight into segments

**The problem.** A follower that was behind got one round of 1 MB for each round trip and sync, in which a batch counted for 3 KB more. One-record batches were rebuilt at 70 MB a second, at 25 with 2 ms between
brokers and at 3 with 40 ms, on a disk that takes 1,000. Moves were also held to 64 MB a second.

**The roofline.** 1 GB a second of 270-byte batches is 3.7 million batches a second. A follower's data thread spends about a microsecond on each, and its journal writes each a second time. So no window would do:
neither that thread nor the journal may see the batches. At 40 ms, 40 MB must be in flight, and Linux allows one connection 4.

## The design

- **The leader reads by offsets.** It guesses a range's offsets from its segment's bytes for each offset, so eight can be read at once. A range that is far larger than guessed is sent in parts.
- **Ranges have connections of their own,** one for each 2 ms of the round trip, and each has a thread. So live writes never queue behind them, and the data thread neither seals nor copies them.
- **The follower checks ranges in order, and writes them side by side.** The checking job has a copy of the log's producers, and updates it with the code that an append uses.
- **A whole, synced segment is adopted by one entry of the journal,** which carries that state. Recovery is still a checkpoint and a prefix of the journal.
- **The leader counts only what is adopted as sent.** Deletions, purges and promises wait for that as they did, so it does not matter that they overtake ranges. To the protocol an adoption is a long append, and the models did not change.
- **Anything amiss ends the transfer, and batches go on.** Damage, a tight disk and a broken connection are so left to the code that already handled them.

A copy that begins at a local start needs nothing more: `Restart` gives it the earlier producers, and ranges follow from there.

The simulator lowers a range to a few hundred bytes in three seeds of four, and has a fault that strikes amid a transfer. Six planted bugs guard the rules.

## What we did not build

| Option | Why not |
|---|---|
| Sending segment files as they are | A seal ties each batch to its file and position, and large batches lie in shared files. |
| Sending the leader's producers | It has forgotten what they were halfway, and a half copy can be forced to lead. |
| Making segments durable by a checkpoint only | Every later entry of that log would have to wait for it, or a replay would take the missing segment for a gap. |
| Flushing a log's earlier batches during the replay | On a full disk they could not be written, and would read as damage. So a log that had any waits for one checkpoint, which all such logs share. |
| The follower asks for ranges | The leader's rules about tombstones go by what it has sent, and its writers are those that suffer. |

## The pace

The window grows until answers come 75 ms later than the quickest. What protects writers is a rate, since a small window on a long line still sends in bursts. It goes by the longest wait in each 100 ms.

Our first guess was that the usual wait is known from before the catching up. But it changes just then: writes wait for three copies again, one of them perhaps far away. In our first runs, where links also
lacked TCP_NODELAY, the rate stayed at its least for 1.5 s, until the median had moved. Then what was usual was forgotten as soon as the least rate had not helped, which [let the rate climb on its own harm](returning-rack.md#what-was-wrong-with-the-pace).

## Measured

The last release and `584ded63` took turns on a quiet 32-core machine, three runs each. The release got 300 MB, since it is slow, so the sizes differ.

| MB a second | Release | Now | The disk then |
|---|--:|--:|--:|
| One-record batches on loopback, 1 GB | 90, 96, 94 | 1,402, 1,405, 1,329 | 1,822, 1,551, 1,784 |
| The brokers' CPU seconds for a GB of those | 13.4 to 14.2 | 4.6 to 4.7 | |
| Batches of 500 KB at 2 ms, 3 GB | 280, 275, 247 | 812, 894, 858 | 1,594, 1,894, 1,824 |
| The same beside writers | not run | 276, 540, 158 | 317, 1,687, 1,524 |
| Their p99 in ms, and their usual one | | 29 (12), 17 (11), 18 (10) | |

On a busy machine, 3 GB at 40 ms came at 571, 568 and 534 MB a second, where the disk took 936, 683 and 843. A follower that had missed 20 s of 30 MB a second there was back in 4.1, 4.2 and 15.1 s. The last run met a load average of 170.
The parts were not timed one by one.

## What is missed

The goals were 80% of the disk, and a p99 within 1.5 times the usual one.

- **Loopback reaches 74 to 91%, and 2 ms only half.** There every packet passes a switch of one thread, which we suspect but did not measure.
- **At 40 ms new connections take about 1.3 s to reach their speed.** A first range needed 250 to 540 ms. After that the rate was the disk's.
- **Writers' p99 is 1.5 to 2.4 times the usual one,** on a disk that all three brokers share, and the rate varies threefold. The pace settles where two intervals in five are slow, and does not ask by how much. Falling further for a worse interval is the next thing to try.
- **The last batches hurt most on a long line.** Up to 40 MB are still in the leader's memory, and go on the link. Waits rose from 90 to 200 ms for that second. We lowered the least rate from 2.5 times what is missed to twice, with no gain that we could show.
  Sending flushed batches as ranges while they are still in memory would leave 16 MB.
- **Only the sender's writers set the pace.** Those of a receiver count only where they share partitions with it.

Two early results were the rig's. Deleting the wiped broker's files stalled the shared disk for half a second, which went away with a sync. And connections that had been opened before the delay was set kept writers waiting for seconds.
