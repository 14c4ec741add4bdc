# two-of-three-return-in-vain

**Status:** no fix possible. **Kind:** E.

**Feature:** failover. **Title:** After a staggered power cut, two replicas can wait for the third.

**What is left:** If three replicas lose power a moment apart, the first may be dropped from the ISR. If only it and one other return, the partition waits for the third or for `shoal force-leader`, though both have every record. Nothing is lost. `open_bugs::two_of_three_return_in_vain` is expected to fail.

**Met:** in rare faults.

**Test:** `two-of-three-return-in-vain`, `two_of_three_return_in_vain`.

**Found by:** an independent check of the promises.

With half a second between the deaths it showed in three runs of three, and with all three killed at once in five of ten. The case now waits until the first is dropped, so it always shows.

Let B be dropped, and A and C then lose power. In one history nothing was written in between. In the other A and C acknowledged a write, and A comes back with its disk from before it. A and B hold the same bytes in both, and the metadata is the same.
To elect A loses that write in the second, with just one old disk. The requirements rule that promise 5 wins here, as in [wiped-plus-dead-stops](wiped-plus-dead-stops.md).

Waiting before a dead replica is dropped would make this rarer where the deaths are milliseconds apart, and would add that wait to every failover. We did not try it, since any longer gap has the same end.
