# large-poll-is-never-acknowledged

**Status:** open, no time. **Kind:** C.

**Feature:** consuming. **Title:** Large requests of a share group are refused.

**What is left:** A share member is hung up on if it acknowledges over 6,144 mixed verdicts at once, or reads over about 4,100 partitions of one broker. Keep `max.poll.records` below that.

**Met:** in one fault.

**Test:** `large-poll-is-never-acknowledged`, `share-member-of-many-partitions-gets-nothing`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Java with `max.poll.records=20000` processed 18,000 records up to five times. Both cases hold on Kafka. It breaks Q16, P59.

**The cause,** by reading. The decoder's budget allows 4,096 fields and one for every 3 bytes, and a verdict is a field of 1 byte.

**A fix to try.** Count an array of numbers as one field. Opening a member's queues is quadratic, so mend that with it.
