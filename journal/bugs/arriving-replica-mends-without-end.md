# arriving-replica-mends-without-end

**Status:** open, not reproduced. **Kind:** C.

**Feature:** disks. **Title:** An arriving replica can mend one log without end.

**What is left:** If all replicas were damaged at overlapping offsets and the records given up, a move can mend one log again and again, and never end.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

Seed 6000922 replays at `88dcde9e`, with about 1,200 mends in 90 s. It is untraced.
