# arriving-replica-seems-to-differ

**Status:** not a bug. **Kind:** E.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** Seed 6001558 at `88dcde9e` said that two replicas were in sync and held different records.

**The cause** is in the check. `expect_copies_to_agree` waited until the logs were level in memory, and then compared the disks. We had the seed print both every 10 ms. The replica was out of sync and arriving, and its disk had the first 43 of the leader's 44 batches. It had all 44 after 10 ms, and was vouched for 30 ms later.

**The change.** The check also waits, within the same time, until the disks end at the same offset. It then compares them as before.
