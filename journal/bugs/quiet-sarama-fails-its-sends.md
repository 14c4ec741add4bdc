# quiet-sarama-fails-its-sends

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Twelve producers were silent for 50 hours, and then sent 1,000 records each. From 750 to 2,300 failed in three runs, most with UNKNOWN_SERVER_ERROR. None did after 20 hours, or on 0.5.0.
Sarama 1.62, kafka-python 3 and aiokafka had no failure. That breaks P15 and P59.

**The cause.** [A forgotten producer's first batch](quiet-producer-loses-confirmed-records.md) is refused once. That Sarama muddles its sequences if it has more records queued then, as it did [after an abort](older-sarama-fails-its-transaction-after-an-abort.md), and each record that fails makes it take a new epoch.

**The fix.** It begins at once, unless its connection has brought an earlier batch that was not confirmed. See [the options](../forgotten-producers.md).

**The tests.** The case of this name, and `a_forgotten_kafkajs_or_sarama_begins_at_once_on_any_connection`.

**The cost.** An entry in a table for each batch in flight.
