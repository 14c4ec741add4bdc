# drill-of-older-backups-passes-for-the-owner

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `drill-of-older-backups-passes-for-the-owner` production was recovered from backups of cluster version 10, raised to 11, and given the store. A drill adopted the same backups and deleted a tiered topic. Production then read 0 of its 200 records.

**The cause.** Version 10 has no place for the date of an adoption. So all adoptions of those backups had one [lineage](../store-owner.md), and production's cards fitted the drill.

**The fix.** The raise to 11 dates a lineage that has leaps. The date is negated, by which such a cluster knows to keep a store without cards, or one that it was given before the raise. It deletes deeds without a date once it has written its cards.

**The tests.** The case. [Timelines](../timelines.md) have since replaced the deed.
