# deletion-of-two-topics-takes-a-third

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** With no fault and default settings, a long-lived Java admin client deletes `a` and `b` in one call. Another client had made `b` anew 3 s before. Both topics go, and the call fails with UnknownTopicOrPartitionException. If a service makes `a` again as soon as it is gone, the call succeeds, and the new `a` is deleted with its 10 acknowledged records. Both cases hold on Kafka 4.4. It breaks P7, N4 and P59. Unlike in [stock-client-repeats-a-deletion-unnoticed](stock-client-repeats-a-deletion-unnoticed.md), no answer is lost: Shoal's own answer asks for the repeat.

**The cause,** by reading. `ForwardedRequests::run` sends each step to the controller by itself, so `a` is deleted while `b` is fenced. The answer has NOT_CONTROLLER for `b` alone. With Kafka that code means that nothing happened, so Java sends the whole request again if any part has it. `RepeatedDeletions` takes the first answer for read, and the new connection is past every fence.

**The fix.** Of a request with several creations or deletions, the steps that look fenced in the broker's own image go to the controller first. If they are refused, so are all the others, and the client's repeat is then the only try.
If a decision races in between and a step has got through, the fenced ones get POLICY_VIOLATION, which no client repeats. No test reaches that race.

**The test.** The cases `deletion-of-two-topics-calls-one-unknown` and `deletion-of-two-topics-takes-a-third` fail on 0.5.0.

**The cost.** A second round trip to the controller, for such a request with a step that looks fenced.

Only changing the error would have been less code, but Java's call would then fail where it succeeds on Kafka.
