# start-on-a-full-disk-crawls

**Status:** fixed. **Kind:** C.

**Found by:** [an independent check of several deciders](../check-of-several-deciders.md).

**How it showed.** A lone broker with 2,000 partitions was killed with its disk nearly full. Its replay filled the rest, and it did not serve 150 s later.
With the disk filled after the kill it did not serve after 100 s, and nor did 4bc2a0b6. With room it took 2.3 s. The machine was busy, and its syncs slow. None of these starts was awaited to its end.

**The cause.** On a full disk nothing is bundled, so the replay writes a piece for each log. `Reserve::make_room_for` began at one block again for each piece, and every step was a truncation and a sync.
The reserve shrank by about 0.4 MB a second.

**The fix.** A round keeps its step from one piece to the next, up to 512 KB. Whatever has filled the disk may take what a piece leaves of a step, so it does not grow beyond that. A replay of 1,000 logs takes 106 syncs, where it took 2,432.

**The tests.** The case, and `a_start_on_a_full_disk_takes_few_syncs_for_many_pieces`.
