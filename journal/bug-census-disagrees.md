# census-disagrees

**Status:** open, no time. **Kind:** B.

**What is left:** In one storm, one broker of six named other replicas for 32 partitions than the rest did. It may only have been asked earlier, which we have not shown. Nothing was lost. No test is marked for it.

**Found by:** an independent check of the promises, in the storm's seed 910612 at `5be5a9b`.

**How it showed.** One census of 36 failed `brokers_agree`. The broker that differed was the one that is asked first, and the census took 22 s on a busy machine, where it is repeated for only 15 s.
The logs show 36 copies being moved at about the time that it began. The run was not repeated, and the check is unchanged.
