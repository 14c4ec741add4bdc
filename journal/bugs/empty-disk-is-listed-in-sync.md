# empty-disk-is-listed-in-sync

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

After a disk was replaced under a topic of two copies, both were listed in sync throughout the rebuild. An operator who trusted that replaced the other disk, and lost the partition.

The set cannot shrink below two, so the blank replica stays in it as a suspect, and Metadata and DescribeTopicPartitions listed the whole set. Both now take `Partition::listed_in_sync`: only trusted replicas,
or, without a leader, those whose disks the partition waits for. The test is the case `empty-disk-is-listed-in-sync`. A restarted replica is missing from the list until its leader has vouched for it.
