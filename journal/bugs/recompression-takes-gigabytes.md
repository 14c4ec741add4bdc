# recompression-takes-gigabytes

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** Three requests of 64 kB took a broker to 2,348 MB, on a topic with zstd at level 22.

**The cause.** Above level 19, zstd sizes its tables by the input.

**The fix.** Those levels keep the window and the tables of level 19.

**The tests.** The case `recompression-takes-gigabytes`, which failed before.

**The cost.** They find no repetition that is more than 8 MiB back.
