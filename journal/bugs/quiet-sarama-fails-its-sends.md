# quiet-sarama-fails-its-sends

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** A quiet Sarama 1.45 fails its sends.

**What is left:** After a silence of a day or two, an idempotent Sarama 1.45 fails some of its records, with no fault. None that it confirms is lost. Use a newer Sarama, or make the producer anew.

**Met:** in one fault.

**Test:** `quiet-sarama-fails-its-sends`.

**Found by:** an independent check of 0.6.0's fixes.

**How it showed.** Twelve producers were silent for 50 hours, and then sent 1,000 records each. About 2,000 failed in each of two runs, most with UNKNOWN_SERVER_ERROR. None did after 20 hours, or on 0.5.0.
Sarama 1.62, kafka-python 3 and aiokafka had no failure. That breaks P15 and P59.

**The cause.** [A forgotten producer's first batch](quiet-producer-loses-confirmed-records.md) is refused once. That Sarama muddles its sequences if it has more records queued then, as it did [after an abort](older-sarama-fails-its-transaction-after-an-abort.md), and each record that fails makes it take a new epoch.

**A fix to try:** Let it begin at once. It has one request in flight, and judges each batch by its own answer.
