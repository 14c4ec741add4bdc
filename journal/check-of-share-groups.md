# A check of share groups

An independent check of [share groups](share-groups.md) as they first landed, on unchanged debug brokers with Java 4.4, librdkafka and franz-go. Loads were light, at about 60 records a second in the storms.

## Finds

- [share-group-locks-compacted-offsets](bugs/share-group-locks-compacted-offsets.md)
- [idle-share-group-skips-new-records](bugs/idle-share-group-skips-new-records.md)
- [later-share-group-is-not-named](bugs/later-share-group-is-not-named.md)

## What held

**Storms.** Five members of the three clients read with `read_committed` from two transactional writers that abort 40%, with dead letters. Four storms had four pinned deciders, and one of those a tiered topic.
The leader and the coordinator were killed, paused and cut off, singly, together and from each other. A rack or all brokers were killed and lost their memory, and members were paused. A fifth storm was 18 power cuts that dropped unsynced writes.
In all there were 87 faults, 28,883 committed records and 3,566 dead ones.
No record was skipped, none aborted was delivered, none had two confirmed verdicts or a delivery after one, and each dead one had a true letter.
Some were shown by a member after another's confirmed acceptance. The two that were traced were earlier deliveries, shown within 100 ms of the acceptance in storms that paused a member, and their acknowledgements were refused.

**Single runs.**

- A reset and a deletion of the group under paused members, a topic made again, a grown one, and a blackout. franz-go refuses by design to follow a topic that is made again.
- A group on a standby and on a restored cluster, through changes of leader.
- A missing topic for dead letters, with DeleteRecords and a new leader meanwhile. Letters of 15 MB.
- 180,000 dead records that alternate with settled ones in 18 partitions, through a blackout and the coordinator's loss. Each got one letter.
- Rights that are granted and denied under a running member, a quota, and retention ahead of a slow member.
- A consumer's commit under a share group's name is refused.

## Leads

- A queue that stands for want of its topic for dead letters shows only in the leader's log. `shoal status` and `shoal group describe` give no reason.
- A letter can copy a record that DeleteRecords has already deleted, if its batch reaches beyond the new start.
- After a log has lost its end, the lag is too low until a member returns: 50 in place of 150.
- By reading, letters that wait are written only once a member returns, if the leader has changed. A reset drops them.
- A member of librdkafka that may not read its topic asks 10,000 times a second.
- Never run: a rack that falls silent for clients too, a way back from a standby, and an upgrade.
