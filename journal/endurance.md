# Hours, months, and counters at their limits

What is run and what it showed is in [docs/performance/endurance.md](figures-before-0.5.0/endurance.md).

## The long run

Nothing had run for more than a few minutes, so a leak of a megabyte a minute would have passed every test.

- **One long `shoal bench` would not do.** It keeps its whole history in memory and reads every record again at the end, which retention forbids. So it runs in
  rounds, which also make topics and producers come and go. The topics that last are written by a second load, which forgets a record once it has been both
  acknowledged and read.
- **Faults that restart brokers in turn would hide every leak.** Only one rack is ever restarted. The others are paused, cut off and slowed.
- **Thirds are compared, and no line is fitted.** The disk and the metadata log are sawteeth, with periods of 6 and 25 minutes, and the slope of a fitted line depends on
  where in a tooth the run ends.
- **The first twenty minutes looked like a leak** of open files, from 130 to 640. They were the segments of the topic that is kept by size, filling up, and the
  cache of open files holds them all. So a run of under an hour proves little.

## Time

A simulated hour costs a core over a minute, so months cannot be run. They are skipped: both clocks of every machine
jump, and what was due happens at once. That reaches what ages by the clock, which is retention, producers and groups. It does not reach what grows with each turn of a
loop; that is the long run's business. Skipping found nothing.

## Counters

A counter that starts at zero reaches no limit in any test. We first thought of making the limits small, but a generation that wraps at eight is soon confused with an
older one, which is a fault of the test. So the limit stays, and the *distance* to it is a threshold that seeds lower. In a release build each start is the
constant that it was before.

Listing the counters for this found four faults, all by reading:

- The last leader epoch was followed by a negative one, which every replica would have taken for older. Now nobody leads in the last.
- Across the wrap of a group's epoch, a commit that crossed a heartbeat's answer was refused for as long as the member kept the partition.
- The last topic id would have been given to every later topic.
- DescribeQuorum showed a term beyond 2³¹ as negative.

The seeds then found no more. Offsets do not start high in the simulator, since its checks, and the rules for blank copies, take an empty log to end at zero.
