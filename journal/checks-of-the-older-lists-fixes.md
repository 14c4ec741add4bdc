# Independent checks beside the older list's fixes

Three checks attacked `10f6491e4`, and three more the fixes that followed. None had written the code. Each find has its entry in [the list of bugs](bugs/README.md). The machine was crowded, so they judged answers and data more than times.

| Aimed at | Finds | Regressions among them | What held |
|---|--:|--:|---|
| Replication, the quorum, upgrades | 7 | 7 | 1.43 million acknowledged writes through 118 faults, two of three runs beside 0.5.0. Its checker caught 22 of 22 planted lies. |
| Stock clients | 6 | 4 | 622,000 confirmed writes of Java, librdkafka, franz-go and KafkaJS, 18,600 jobs and 2,500 dead letters, through restarts, kills, cuts and upgrades. Its checker caught six of six. |
| Mirrors, backups, `apply` | 5 | 1 | Nine storms with 20,616 commits, 151 faults and 216 backups. |
| The fixes of groups, voters and producers' ages | 3 | 2 | Static members through about 100 faults, and 15 stories of OffsetFetch. |
| Those of new epochs, gateways and deletions | 4 | 3 | About 9,500 transactions of Sarama and franz-go through nine faults. |
| Those of maintenance, drills and cuts | 4 | 1 | 785 admin requests and 59 stops with leave, six blackouts of a standby, and 5,400 jobs. |

**More than half of the finds were regressions of recent fixes.** The gateway of KafkaJS had the most. Nobody has attacked the fixes of the last three rows' finds.

## Leads that nobody has followed

- Java 2.0.1 once confirmed a commit that lacked two expired records, among 47,500 transactions. It was not repeated, or tried on Kafka.
- With a budget for producers that was far too small, 73 records were stored twice, apparently under new epochs. That was before [their fix](bugs/new-epoch-stores-twice.md).
- With followers that sync in 2 s, a refusal takes up to 14 s, where 0.5.0 takes 2.8. A stall of 1.95 s on a disk that syncs in 150 ms gets writes refused.
- One narrow link holds a leader to a fifth of its rate while the status is Healthy, as in 0.5.0.
- [`retry-across-a-change-of-form`](bugs/retry-across-a-change-of-form.md) probably stores twice with Java.
- With TLS, 4 of 2,100 new producers of franz-go failed for good around clean stops.
- A share consumer of librdkafka that has no rights, and is dropped without `close()`, hung in 4 of 16 runs. librdkafka once aborted on `txn_req_cnt > 0` in a storm of copies.
- `shoal topic replicas` from three to two can keep a stopped broker, and the move then hangs.
- The restore of a tiered topic onto disks of 200 MB still held up other topics' writes, and twice failed while the store was away.
- By reading: more than 64 InitProducerId requests on one old connection could be told to repeat for ever. Stale brokers of Kafka that list only themselves are trusted. A group's coordinator without a leader fails a backup.

**Not tried:** Connect, Streams, TLS and OAuth through gateways; the fixes of full disks; Kafka 3 under faults; drills of tiered topics; backups to S3; kernels before 6.8, and ZFS.
