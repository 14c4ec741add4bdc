# replicas-of-0-4-0-stay-wrong

**Status:** open, not reproduced. **Kind:** B.

**Feature:** disks. **Title:** Replicas that 0.4.0 saved wrongly stay wrong.

**What is left:** A replica of a compacted topic that 0.4.0 saved with aborted records as committed stays wrong after the upgrade, and nothing finds it.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [adoption-after-a-purge-revives-aborted-records](adoption-after-a-purge-revives-aborted-records.md), which showed on processes in 8 of 8 rounds before its fix, in 3 of 3 on 0.4.0, and in 0 of 22 after. The producers' state in an adoption was not checked for the same race.
