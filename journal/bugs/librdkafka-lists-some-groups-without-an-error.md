# librdkafka-lists-some-groups-without-an-error

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** librdkafka's older call lists only some groups in a rolling restart.

**What is left:** While coordinators move, `rd_kafka_list_groups` (`list_groups` in Python) can give a part of the groups with no error. Use `ListConsumerGroups`, and look at its errors.

**Met:** in one fault.

**Test:** `librdkafka-lists-some-groups-without-an-error`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** In a rolling restart, 51 of 143 lists without an error lacked groups, and one had 8 of 30. On Kafka 4.4, 1 of 197 did. It also showed with a paused or cut-off controller. `list_consumer_groups` gave no short list without an error. It breaks Q8.

**The cause,** by reading. A broker that has just lost groups refuses its list with NOT_COORDINATOR for 2 s (`Lists::cover`). This call seems to keep only the error of the last broker to answer, so all the groups of one that refuses are left out.

**A fix to try.** Answer librdkafka as Java is answered, with the lists of the shards that have left.
