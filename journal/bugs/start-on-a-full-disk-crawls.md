# start-on-a-full-disk-crawls

**Status:** open, no time. **Kind:** C.

**Feature:** disks. **Title:** A start on a full disk can take minutes.

**What is left:** A broker with thousands of partitions that crashes under load can take minutes to start on a full disk. With room it takes seconds.

**Met:** in rare faults.

**Test:** `start-on-a-full-disk-crawls`.

**Found by:** [an independent check of several deciders](../check-of-several-deciders.md).

**How it showed.** A lone broker with 2,000 partitions was killed with its disk nearly full. Its replay filled the rest, and it did not serve 150 s later.
With the disk filled after the kill it did not serve after 100 s, and nor did 4bc2a0b6. With room it took 2.3 s. The machine was busy, and its syncs slow. None of these starts was awaited to its end.

**The cause.** On a full disk nothing is bundled, so the replay writes a piece for each log. `Reserve::make_room_for` begins at one block again for each piece, and every step is a truncation and a sync.
The reserve shrank by about 0.4 MB a second.

**A fix,** not built: keep the step from one piece of a round to the next.
