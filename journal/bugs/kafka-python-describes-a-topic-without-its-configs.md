# kafka-python-describes-a-topic-without-its-configs

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** One rack of two brokers is cut off from the other three. With kafka-python 3.0.13, 66 of 164 calls of `describe_configs` that raised nothing showed no config of a topic that has `retention.ms=-1`. With three brokers and the controller cut off, 3 of 96 did. The case holds on Kafka 4.4. It breaks Q8.

**The cause.** The broker answers REQUEST_TIMED_OUT for each resource, and this client does not look at that code. It names its software, so `may_overlook_errors` does not cover it. This is [Sarama's bug](sarama-lists-topics-without-their-configs.md) with another client.

**The fix.** The rule is turned round. Of the clients that name their software, only Java, librdkafka and franz-go get the code, and all others are hung up on.

**The tests.** The case, and `a_client_that_is_not_known_to_read_errors_gets_no_description_without_a_controller`.

**The cost.** Those others are not told why, also when a list of groups or transactions is refused.
