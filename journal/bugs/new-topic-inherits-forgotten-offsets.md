# new-topic-inherits-forgotten-offsets

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `new-topic-inherits-forgotten-offsets`, six groups of eight began a new topic at offset 100, which they had committed in a topic that a take-over had forgotten.

**The cause.** Commits and transactions name a topic by its number, and a take-over gave the forgotten numbers out again.

**The fix.** From cluster version 11 those numbers leap, like the epochs. A topic now counts as deleted only if its deletion is on record, or it is older than the last 1,000 that are. So the logs of the skipped numbers are still set aside. An older broker would delete them, which is why the leap waits for the version.

A forgotten `topic grow` leaves no number to skip. So a coordinator that takes office drops the commits of partitions that do not exist. While the alarm is open and some coordinator has no leader, no topic can be grown, and below version 11 none can be made. A topic's UUID beside each commit would have covered neither a growth nor old commits. [A narrow window](regrown-partition-inherits-a-commit.md) has its own entry.

**The tests.** The case, and `a_forgotten_topic_keeps_its_id_and_does_not_pass_for_deleted`.

**The cost.** After a take-over, the files of new topics have long numbers.
