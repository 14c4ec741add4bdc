# census-disagrees

**Status:** not a bug. **Kind:** B.

**Found by:** an independent check of the promises, in the storm's seed 910612 at `5be5a9b`.

**How it showed.** One census of 36 failed `brokers_agree`: one broker of six named other replicas for 32 partitions than the rest did. It was the one that is asked first, and the census took 22 s on a busy machine,
where it is repeated for only 15 s. The logs show 36 copies being moved at about the time that it began.

**The cause** was in the check. It asked one broker after another, and took a cluster that is Healthy and moves nothing to be at rest. But such a cluster begins to refill a broker by itself, once its hold-down has ended or its drain
is taken back. A slow census then compares answers from before and after those moves, and has no time left to ask again.

**Made on purpose.** An independent check emptied one broker of six, by a slow disk or a drain, and let the storm's own census begin just before it was refilled. Each broker's part of the census was stretched to about 4 s.
Meanwhile watchers asked every broker for its metadata, with pauses of 20 ms. The runs with a refill were made at both `5be5a9b` and `4cce615`.

| The run | The old census | The new census |
|---|---|---|
| The broker is refilled | Failed in 4 of 4. The first broker differed on 32 partitions, and twice the second differed too. | Passed in 4 of 4 |
| It stays drained | Passed, in one run | Not run |
| The first broker's replicas are falsified, to stay as they were | Failed, as it must | Failed, as it must |

In every run the watchers saw all brokers go through each partition's replicas in one order, and end alike. None was seen to be more than 44 ms behind another.
The history of seed 910612 was not kept, so that this was its cause is an inference from the same signs. Under load and faults the brokers were not watched that closely.

**What is checked now.** The census asks all brokers at the same moment. What it asks, the 15 s for which it is repeated, and `brokers_agree` are unchanged. On a busy machine more rounds now fit into those 15 s, and the last ends sooner.

**The test.** The case `moves-are-seen-alike` demands one order of a refill's moves at all six brokers, and each partition's last within 3 s. It holds at both commits, as nothing in the brokers was changed.
