# kafka-python-describes-a-topic-without-its-configs

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** kafka-python can describe a topic without its configs.

**What is left:** While a broker has no controller, kafka-python 3 describes topics there as having no configs, with no error. Ask with `config_filter="all"`, and take an empty answer for an error.

**Met:** in one fault.

**Test:** `kafka-python-describes-a-topic-without-its-configs`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** One rack of two brokers is cut off from the other three. With kafka-python 3.0.13, 66 of 164 calls of `describe_configs` that raised nothing showed no config of a topic that has `retention.ms=-1`. With three brokers and the controller cut off, 3 of 96 did. The case holds on Kafka 4.4. It breaks Q8.

**The cause,** by reading. The broker answers REQUEST_TIMED_OUT for each resource, and this client does not look at that code. It names its software, so `may_overlook_errors` does not cover it. This is [Sarama's bug](sarama-lists-topics-without-their-configs.md) with another client.

**A fix to try.** Turn the rule round: give the code only to clients that are known to read it, and hang up on all others. By its source, this client's `reset_configs` and `alter_configs(incremental=False)` build their change on such a description. With `raise_on_unknown=False` the second would drop the topic's retention.
