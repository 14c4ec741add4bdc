# three-seeds-lose-records

**Status:** fixed. **Kind:** A.

**Found by:** [fresh seeds](../fresh-seeds.md) at `e89a9c4e`, where they replay. We had suspected the checks. All three were faults of the system, and each had a cause of its own.

| Seed | How it showed | The cause | The fix |
|---|---|---|---|
| 140039270 | A late deletion took a new topic of that name. | The fence that barred it had been forgotten. | [Forgotten subjects share one fence](forgotten-fence-lets-a-request-through.md). |
| 140040318 | After a restore, a broker returned with an acknowledged record, raised its alarm, and left an empty file. | It did not know the record to be committed, so its leader went on telling it what to delete. That word came 25 ms after the order to set the record aside, while another log was being copied. | [One round is removed](../one-round.md). |
| 140040531 | A single copy moved, its new holder acknowledged a write, and all metadata went back to before the move. The record was set aside as `.unconfirmed`, with no alarm. | That holder too did not know the record to be committed. The alarm for such records went by a list of occasions in the metadata, which is what had gone back. | The same. |

**The tests.** `restores.rs` tells the last two as scripts. At `e89a9c4e` both fail with `one.round.acks.enable`, as their seeds do, and pass without it. With two rounds a replica has synced that a record is committed before
anybody is told so. A leader then sends no deletions to a log that has such a record beyond its own, and the alarm needs nothing from the metadata.

**Repairs of one round that were weighed, and not built.** Withholding deletions from every follower that may hold an acknowledged record mends the first, but a full follower could then free nothing. An alarm for a log
whose replica the metadata never knew mends the second as it was told, but not if the holder is given a replica again before its log is compared.

**Wrong guesses.** The first three scripts for 140040318 passed. The loss needs a second log to be copied first, a copy that takes over 25 ms, and both histories in the same epoch. A log whose epoch is later than the metadata's is spared for that reason alone.
