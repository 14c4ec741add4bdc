# two-stale-brokers-of-kafka-mislead-a-mirror

**Status:** open, not reproduced. **Kind:** A.

**Feature:** mirroring. **Title:** Two brokers of Kafka that are cut off together can mislead a mirror.

**What is left:** Two brokers of Kafka that are cut off together can give a mirror old configs, by which its copy deletes records.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [stale-broker-of-kafka-misleads-a-mirror](stale-broker-of-kafka-misleads-a-mirror.md), which lost 56 of 160 records with one broker.
