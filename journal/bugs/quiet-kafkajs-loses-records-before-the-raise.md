# quiet-kafkajs-loses-records-before-the-raise

**Status:** open, no time. **Kind:** A.

**Feature:** producing. **Title:** A quiet KafkaJS loses confirmed records until the cluster's version is raised.

**What is left:** An idempotent KafkaJS that was silent for a day or two loses confirmed records without keys, until the cluster's version is 13. After that it still stores some twice, if one broker leads their whole topic. Give them keys or partitions.

**Met:** in one fault.

**Test:** `quiet-kafkajs-loses-records-before-the-raise`, `quiet-kafkajs-stores-twice-at-one-leader`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** It is the history of [quiet-kafkajs-loses-confirmed-records](quiet-kafkajs-loses-confirmed-records.md), on brokers that were upgraded from 0.5.0. Of 420 confirmed records, 15 to 23 were in no log and 27 to 32 were there twice, in four runs.
At version 13 with one leader, 60 were there twice. Both hold after 20 hours of silence, and on 0.5.0. That breaks P2 and P12.

**The cause.** `ClientProfile::may_reroute_retries` takes a connection for KafkaJS's only if it has asked for the versions, and KafkaJS asks only its seed. So every other broker still refuses a forgotten producer's first batch.
A gateway repeats that batch itself, which hides this wherever a tunnel is used.

**A fix to try:** Know KafkaJS there by the bytes of its batch, as `has_unsafe_signature` does.
