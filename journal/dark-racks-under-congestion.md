# A dark rack on a congested network

## The problem

[Waits that remember spikes](slow-networks.md) allowed a silent rack twice the longest spike of any two brokers, up to 2 s. On a network like that of [the runs at full size](where-the-time-goes.md), that is always 2 s.
In the simulator's long tail (median 60 ms, p99 900) the controller's rack was fenced after 2.5 to 3.2 s in the median. 0.5.0 had taken 1.03 s on the real machines.

But a rack is silent only while *all* its machines are, and the quickest of 50 is seldom late.

## What a rack is allowed

The long wait stays, and beside it `membership/src/rack.rs` has a shorter one. It is `rack.silence.ms` and the longest of these, on a clock that runs only while other racks' answers keep arriving. So a spike on the monitor's own link counts for nothing.

| | Why |
|---|---|
| The spike of one machine, over one less than the rack's machines | Two machines get all of it, and 50 next to none. |
| The round trip of its quickest answers | A TCP probe needs that. |
| Twice its longest *lull* of the last 30 to 60 s, less 100 ms | A lull is a silence of a whole rack that ended in an answer. That is how a spike on an uplink shows. |

It applies only once single machines have been three times later than the longest lull. Until then nothing says that the next spike will not be a whole rack's. The same allowance makes the monitor ask and probe the whole rack, and begins the election.

## Each step

Seconds from the loss until the fence is committed, in `how_soon_a_rack_is_fenced_in_a_long_tail`: the median of eleven seeds, and the worst.

| Brokers | Before | A share of the spike | And stragglers are ignored | And the quickest round trip |
|--:|--:|--:|--:|--:|
| 9 | 2.52, 3.26 | 2.00, 3.12 | 1.97, 2.51 | @9 |
| 30 | 2.75, 4.20 | 1.20, 2.59 | 1.10, 1.98 | @30 |
| 60 | 2.74, 3.67 | 1.73, 4.35 | 1.17, 2.40 | @60 |
| 150 | 3.23, 4.44 | 2.26, 3.67 | 1.18, 2.18 | @150 |

- **We expected larger racks to be quicker, and at first they were slower.** The more machines die, the later the last of their delayed pongs arrives. Each began the wait anew, counted as a lull, and raised the mean.
  A silent rack's pong is now ignored if it had answered a later ping before.
- **The simulator hid what real queues showed.** A rack's mean round trip was 450 ms where most of its machines answered in 30, because its voter is asked most often and is the most congested.

In [the rehearsal](cells.md#on-real-processes), with six machines a rack and on a shared machine, the fence took 1.62, 2.07 and 1.81 s with 0.5.0, and 1.89, 2.28 and 1.46 s before this work. In turn with those it took 1.60, 1.61 and 1.28 s without the last step.
With it, in three later runs, it took 1.56, 1.03 and 0.99 s. The first of those had round trips of twice the length.

## What it costs

`how_often_a_long_tail_is_taken_for_a_loss` runs 90 s of that weather with 40 seeds for each size. Where each machine has its own delays, no run of any build fenced anybody or held an election.
Where a whole rack shares them, and they begin out of a steady network, a first spike of most of a second looks like a loss to every build:

| Of 120 runs with 6, 9 and 15 brokers | Before | Without the condition on lulls | With it | And the quickest round trip |
|---|--:|--:|--:|--:|
| A living rack is fenced | 6 | 13 | 10 | @f |
| Elections | 1 | 6 | 2 | @e |

So that may have become more frequent, though these counts cannot tell. Probes now begin sooner, and their lateness used to lengthen the wait.

## What is left

- **The goal of half of 0.5.0's time is not shown.** In the two good rehearsals all three monitors had found the rack dark after 0.6 to 0.7 s, and the election took until 0.96 s. It needs every surviving voter, and so the slowest.
- One dark machine still waits up to 2 s longer than its 2.3 s. Its silence may be a stall and a spike in a row, and nothing tells those from a loss.
