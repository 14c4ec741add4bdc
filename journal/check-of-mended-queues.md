# A check of the fixes to share groups and rights

It read "Merge the fixes of share groups and rights", and tried it on real processes.

## Found

- [clean-restarts-give-up-jobs-of-several-leaders](bugs/clean-restarts-give-up-jobs-of-several-leaders.md): about 40 of 600 good jobs. Kafka loses more.
- [reset-at-a-late-coordinator-is-cut-back](bugs/reset-at-a-late-coordinator-is-cut-back.md): a confirmed seek does not hold.

## What held

| What ran | Result |
|---|---|
| Two storms of Java and librdkafka members, with transactions and dead letters, on a tiered and a compacted topic. Brokers were killed, stopped, paused and cut off. | Of 307,000 records none was skipped, settled twice or left without its letter. |
| A third, through a rolling upgrade from 0.5.0 and the raise to version 13 | The same for 294,000 records. Lags were told at each step. |
| Letters owed to a missing topic, through DeleteRecords and a blackout, without members | Deletion and seeks back were refused, and a seek forward kept them. All were written once the topic was made, with no deleted value. |
| A letter of 30 MB | It was copied. |
| The setter of a group's configs lacks Read, through a blackout, a wiped broker, a grant and its removal | Values were copied only while it had the right, or after a super user had set the config again. |
| A mirror, `verify`, a promotion and a restore by a user with All on the cluster, topics and groups | Records, a transaction, a deletion of records and a commit arrived. |
| Lags of consumer and share groups, with partitions that are added or have no position | They were right, or counted as unmeasured. |
| A topic is made anew while the coordinator's metadata is late | The seek was refused. |
| The ten cases of letters in faults, late changes, and forced and deposed leaders | They hold. |

## The changed tests

- The cases only changed their marks, and the planted bug is the same. The window's property test is as strict.
- **`kafka-codec/tests/memory.rs` covers less.** Its bound of 64 bytes for each byte of a request held for every API, and is now tested only with `Density::Usual`. Four APIs use `Density::High`, with three times the fields, and that file has no bound for it.
- The simulator's checks are stricter, but its load changed. New draws give each seed with queues another story, and three groups in ten can lose their members amid the storm. Its wait for letters without members covers only rejections.
- `clean-restarts-give-up-jobs` still lets 10 lost jobs pass and `bad-job-takes-its-neighbours-along` 2, where [the decision](last-deliveries.md) claims none. Both have one partition.

## Leads

- At cluster version 12, a new binary refuses to delete a group that owes letters, but writes none without a member. That was seen once, and ended with the raise.
- Once the records of owed letters are deleted, the lag is 0, while the deletion of the group is refused. That was seen once.
- "One slow record holds up no other" (Q18) cannot hold for a lone member that keeps a last delivery and fetches on. Java fetches nothing while it renews, so it did not show that.
- From the code: a coordinator whose configs are late would let a group that owes letters be deleted, and letters ignore their topic's `compression.type`.
- Not run: rejections without a controller, which now use up the locks even without a topic for letters.
