# The set-up of `busy-log-starves-scrub`

The case is not part of CI, and had not run since the store changed. It slept for 35 s, and then wanted the segments of at least 19 of its 24 quiet logs, to damage them.
The new store checkpoints later. For 75 s there were 11 segments, all empty, and at 80 s all 24 had their records. So the case ended in its set-up, twice of two runs.

It now waits until all 24 segments hold their batch, and damages all 24. The load, the fault, the 110 s that the scrub has, and the verdict are as before.
