# heartbeat-while-loading-ends-aiokafka

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the clients, at `4cce615`.

**How it showed.** After two brokers had been stopped for 8 s, 30 of 30 stock aiokafka 0.15.0 consumers raised an error at every call, for good. Pauses of the controller ended 4 and 13 of 30. Nothing was lost.

**The cause.** A coordinator that was loading answered a classic Heartbeat with COORDINATOR_LOAD_IN_PROGRESS. Kafka never does, so aiokafka has no branch for it. It is a sibling of [sync-while-loading](sync-while-loading.md).

**The fix.** The answer is now COORDINATOR_NOT_AVAILABLE. Kafka answers that all is well, but that would tell a member which has been expelled that it still owns its partitions.

**The test.** `groups::classic::a_coordinator_that_is_loading_sends_a_syncing_member_back_to_join` now demands that code, and fails without the fix. It used to demand the wrong one. The script with aiokafka is not among the cases, which do not install that client.

**The cost.** Such a member looks its coordinator up once more.
