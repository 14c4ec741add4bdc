# small-mismatches-with-kafka

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of `cfeff3c`.

| Was | Is | Shown by |
|---|---|---|
| A follower answered a stale leader epoch with NOT_LEADER_OR_FOLLOWER. | FENCED_LEADER_EPOCH, with the same hint. Its effect on clients' failover was not measured. | `fetch::a_follower_fences_an_old_epoch_and_an_unknown_one_is_not_waited_for_long` |
| UNKNOWN_LEADER_EPOCH came after the fetch's whole wait. | It comes within 100 ms. Kafka's comes at once, but a client that follows a hint is often just ahead of the new leader's metadata, and would back off for at least as long. | The same |
| librdkafka's `init_transactions` timed out, since it retries UNSUPPORTED_VERSION. | It fails at once with our message. Only the versions of FindCoordinator that it uses get the error of authorisation. | `every_client_is_told_at_once_that_the_cluster_version_is_too_low…` of `processes/transactions.rs` |
| The metadata log told raft-rs `Compacted` beyond its end. | `Unavailable` | No test. The library checks its bounds before it asks. |
