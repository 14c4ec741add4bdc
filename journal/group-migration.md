# A running group changes its rebalance protocol

## The problem

A group had members of one protocol at a time. In a rolling restart with `group.protocol=consumer`, the first restarted member got GROUP_ID_NOT_FOUND, which clients take as fatal.
An independent check of 0.4.0 met that as a new user. The only way was to stop the whole group.

## The design

It is Kafka's, in outline. The first member of the consumer protocol makes the group a consumer group, and that goes on serving the classic members.

| A classic member's | In a consumer group |
|---|---|
| JoinGroup | is a heartbeat that says what it owns. It is answered at once, with the member's epoch as the generation and no leader. |
| SyncGroup | gets what it is assigned, in the embedded format of version 0. |
| Heartbeat | gets REBALANCE_IN_PROGRESS if a step towards its target waits only for itself. It then has its rebalance time-out to join. |
| OffsetCommit | is judged as any member's, by what it has held since the epoch that it names. |

So one rule still moves every partition (`Member::reconcile`), and there is no third kind of group.

## Where it differs, and why

| Question | Chosen | The other option |
|---|---|---|
| The first newer member arrives amid a classic rebalance | It is told to ask again until the group is stable. | Convert at once. The leader's assignments may then be on record for only some members after a crash, so two could seem to own one partition. The wait is one rebalance, for the first member only. |
| The last newer member leaves | The classic members first take over its partitions as members of a consumer group. Once all have named the group's epoch in a heartbeat, the group is classic again and rebalances. | Convert at once. A classic group has one generation, and these members have several. Those that are behind would get ILLEGAL_GENERATION, lose their partitions without a commit, and read records twice. Ours costs one more rebalance. |
| A join with an id that nobody knows | UNKNOWN_MEMBER_ID, unless this coordinator handed the id out | Take it as a newcomer, which needs no table. But an expelled cooperative member would then keep what it believes it owns until its SyncGroup, and commit for that in a valid generation. |
| What a cooperative member is still giving up at the change | Held by it, by its last subscription | Only assignments count. Those partitions are in nobody's assignment, and would go to the newcomer while their owner still commits. |
| A crash amid the change | The members are written anew, then the group's kind, then the old records are erased. A coordinator that finds both keeps those of the kind on record. | One batch for all. A group may take 64 MiB, and a batch ends at 512 KiB. |

## The checks

- A third of the seeds that have a group, on clusters of version 12, now have a mixed one. Each member draws its protocol, and half of the classic ones are cooperative. The check of one owner is unchanged.
  The check that generations only grow is not made there, since each member has its own. 800 seeds passed, but only 12 of them changed a group's protocol.
  So `scripts/mixed_groups.rs` does little else, while coordinators lose power. It passed with 41 sets of dice.
- `migration/tests.rs` loads every prefix of the log of a change and its return. Three planted bugs are caught there.
- Java, librdkafka, franz-go, Sarama and KafkaJS each stay in a group through both changes. A whole rolling restart under load has not been timed.
