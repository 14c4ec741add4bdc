# raise-leaves-compaction-unlimited

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fixes.

**How it showed.** A standby was raised to cluster version 11 while an output lagged. It went on compacting without a limit, and after a forced promotion a group found none of 100 orders whose invoices were lacking.

**The cause.** The raise named no topic in its delta, so no replica asked again how far it might compact.

**The fix.** A raise names every topic, so each replica goes through all that it takes from the metadata. By the code, two more things had waited for a topic's next change: noting a tier's start in the log, and noting where a newly tiered log began. The other uses of version 11 in a broker's data and control planes read it when they act, or belong to an election or a start.

**The tests.** The case, and `a_raise_of_the_version_concerns_every_topic`.

**The cost.** Each broker passes over its partitions once at a raise.
