# replicas-of-0-4-0-stay-wrong

**Status:** open, not reproduced. **Kind:** B.

**Feature:** disks. **Title:** Replicas that 0.4.0 saved wrongly stay wrong.

**What is left:** A replica of a compacted topic that 0.4.0 saved with aborted records as committed stays wrong after the upgrade, and nothing finds it.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [adoption-after-a-purge-revives-aborted-records](adoption-after-a-purge-revives-aborted-records.md), which showed on processes in 8 of 8 rounds before its fix, in 3 of 3 on 0.4.0, and in 0 of 22 after. The producers' state in an adoption was not checked for the same race.

**Why nothing finds them yet,** by reading. None of these was built.

| Design | What stands in its way |
|---|---|
| Derive the aborted transactions again from the replica's own batches | It works only until the next pass, which its leader asks for at once. That pass keeps the aborted record, drops the committed value, and purges the marker, so the replica then has no evidence against itself. |
| Begin a [generation](../generations.md) in every such log at the raise | It makes all replicas the leader's, which is the wrong one a third of the time. And it copies every compacted log that has had transactions, with all its followers out of sync at once. |
| Compare checksums of the replicas | Sound replicas differ, since each is compacted at its own time. |

**A fix to try.** Have each replica reduce its log to the last value of each key below one agreed offset, and compare digests of those. Rebuild a replica that two others outvote, and raise an alarm where there are only two.
