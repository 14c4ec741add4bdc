# demoted-gateway-delivers-a-record-twice

**Status:** partly fixed. **Kind:** B.

**Feature:** consuming. **Title:** Some consumers of KafkaJS can get a record twice when their gateway changes.

**What is left:** A consumer of KafkaJS can be handed a record twice when its gateway recovers, if its `metadataMaxAge` is over six minutes, or if another on its machine has the same client id and positions. Keep the default, and give each its own id.

**Met:** in rare faults.

**Test:** `so_it_is_however_seldom_it_renews_its_metadata`.

**Found by:** reading, while [two-gateways-deliver-a-record-twice](two-gateways-deliver-a-record-twice.md) was fixed.

Such a broker stays listed, so KafkaJS does not end its fetch there before it asks the next gateway. To keep it as the gateway would leave its clients behind a slow or unreachable broker.

An independent check of the work on 0.6.0 showed it. With one link between two brokers cut, twelve consumers got 16 of 480 records twice.

**The fix.** From the moment that a listed broker is passed over, the new gateway [hangs up on a consumer's first fetch](../gateway.md#changing-gateways). KafkaJS then ends all its fetches.

**The tests.** The case, and `gateway-that-comes-and-goes-delivers-a-record-twice`, which got 40 of 792 records twice before and none now. `a_consumer_is_hung_up_on_once_at_its_new_gateway_if_the_old_one_still_serves` has both directions.

**The cost.** A consumer pauses for up to twice its `maxWaitTimeInMs` at such a change. So does one that starts within six minutes of it. KafkaJS's fetches stay on the data thread.

It breaks P59.
