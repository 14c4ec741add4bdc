# Tests that the work on stock clients has changed

| Test | Change | Why |
|---|---|---|
| `abort-after-a-lost-request-ends-librdkafka` | Its producer now aborts one transaction before the fault. The old history is `abort-after-a-commit-ends-librdkafka`, which demands the refusal, and that a new producer does the work once. | **Weaker for that history.** To let it succeed [called committed transactions aborted](../bugs/abort-of-a-committed-transaction-succeeds.md). |
| `concurrent-kafkajs-stores-twice`, `lost-refusal-lets-kafkajs-store-twice`, `late-refusal-lets-kafkajs-store-twice` | Expected to fail, and only with duplicates. A loss still fails them. | **They held at 0.4.0.** [The guard is deleted](../faults-of-clients.md#the-guard-that-was-deleted), and they fail on Kafka too. |
| The last two, and `late-refusal-lets-a-hasty-kafkajs-store-twice` | They compare the whole log, and not only its length. | Stricter. Kafka's b, b passed for a, b. |
| `an_overtaken_batch_that_comes_again_under_a_later_sequence_is_refused_once`, `an_overtaken_batch_is_refused_again_if_its_refusal_may_have_been_lost`, `the_next_leader_refuses_an_overtaken_batch_too`, `an_overtaken_batch_of_a_split_send_is_not_stored_again`, `the_refusal_of_one_part_leads_to_none_of_the_others` | Deleted. `an_equal_batch_under_a_later_sequence_is_stored` says what happens. | They tested that guard. |
| `an_overtaken_change_that_destroys_is_refused_once_even_behind_a_harmless_one` | Replaced by `a_change_that_destroys_is_refused_over_any_connection_that_is_older_than_the_decision` | Stricter: also behind a read, and after any pause. The retry needs a new connection. |
| `concurrent-changes-of-a-list-are-refused` | It sets a harmless list. Its old load is `concurrent-changes-that-destroy-succeed-when-repeated`, which allows NOT_CONTROLLER and a retry. | **Weaker for `cleanup.policy`,** whose changes can destroy, and so are [fenced by the opening](../fence-by-opening.md). |
| `concurrent-changes-are-refused`, `overlapping-changes-are-refused` | Their clients connect again after a refusal, which still counts against the case. | A refusal now closes the connection. |
| `so_is_a_harmless_one_if_its_client_was_out_of_reach` | Renamed, and its retry takes a new connection. | A refusal now closes the connection. |
| `a_late_deletion_does_not_take_a_new_topic_however_much_was_decided_since` | Its retry takes a new connection. | The same |
| `what_was_stuck_behind_a_refused_change_does_not_pass_for_its_retry` | The second request need not have been sent ahead. | Stricter |
| `stored-again-in-a-new-epoch`, `first-timed-out-retention-undoes-a-later-one`, `first-timed-out-commit-undoes-a-later-one`, `stock-client-repeats-a-deletion-unnoticed` | They were expected to fail. They now pass by demanding that same outcome. | They are limits. The second also demands that no record goes. Its client now asks for offsets first, since a list of groups makes a broker watch the connection. The old history holds, as `timed-out-retention-after-a-list-undoes-a-later-one`. |
| `the_same_offsets_that_kafkajs_gave_up_twice_do_not_count`, `nor_does_one_whose_client_may_be_kafkajs`, `nor_does_one_that_is_its_producers_first_request_there` | Likewise, under names that say what happens. | They are limits. |
| `lists-fail-in-a-clean-restart`, which is new | It first excused three of Java's own IllegalArgumentExceptions, and failed once with six. It now excuses each whose stack has `handleNodeUnavailable`. | We had taken it for one at each stop. Three that we timed came as the broker returned. No answer to a list has a part in it. |
| `stock-client-repeats-a-deletion-unnoticed`, `franz-go-deletes-two-topics` | The topic is made anew by a raw request, past the proxy. | The command waited for the proxy as long as the repeat did. In three runs of seven the new topic stayed; in the one whose answer we kept, the repeat had come first and found no topic. |
