# consume-skips-partitions

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

With three of five brokers dead, `shoal consume` printed 6,131 of 18,000 records and exited with 0. Where no end had been told, it took an
empty answer for the end, but an answer is also empty when other partitions fill it.

Only an end that ListOffsets has confirmed is now the end. The command reads on without one, and asks again every 2 s. When nothing new has come
for 15 s, it fails and says why. So it takes that long to fail, after printing all that can be read.

The case failed before the fix, and holds with it.

An independent check found a sibling: through a broker that had not heard of a topic's growth, the command left the new partition out, and exited
with 0. It now takes the list of partitions from a broker that an echo has just confirmed, as does `shoal group seek`. Without a controller it prints what
it can and then fails, unless `-p` names the partition. The case is `consume-misses-growth`.
