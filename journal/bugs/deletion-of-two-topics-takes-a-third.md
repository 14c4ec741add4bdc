# deletion-of-two-topics-takes-a-third

**Status:** open, no time. **Kind:** A.

**Feature:** admin. **Title:** One deletion of two topics can delete one of them twice.

**What is left:** If a client deletes several topics by name, and another has made one of them anew since the first connected, the whole call is repeated. Java then calls the other topics unknown, or deletes their successors too. Delete one topic in each call, or delete by id.

**Met:** in one fault.

**Test:** `deletion-of-two-topics-takes-a-third` and `deletion-of-two-topics-calls-one-unknown`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** With no fault and default settings, a long-lived Java admin client deletes `a` and `b` in one call. Another client had made `b` anew 3 s before. Both topics go, and the call fails with UnknownTopicOrPartitionException. If a service makes `a` again as soon as it is gone, the call succeeds, and the new `a` is deleted with its 10 acknowledged records. Both cases hold on Kafka 4.4. It breaks P7, N4 and P59. Unlike in [stock-client-repeats-a-deletion-unnoticed](stock-client-repeats-a-deletion-unnoticed.md), no answer is lost: Shoal's own answer asks for the repeat.

**The cause,** by reading. `ForwardedRequests::run` sends each step to the controller by itself, so `a` is deleted while `b` is fenced. The answer has NOT_CONTROLLER for `b` alone. With Kafka that code means that nothing happened, so Java sends the whole request again if any part has it. `RepeatedDeletions` takes the first answer for read, and the new connection is past every fence.

**A fix to try.** Fence a request as a whole, before any step is made. Or never give NOT_CONTROLLER beside a step that took effect. By reading, DeleteAcls with several filters then omits the ACLs that the first try deleted, and AlterUserScramCredentials calls a deleted user unknown. By its source, kafka-python repeats a whole request too.
