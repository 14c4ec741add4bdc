# refused-write-takes-effect

**Status:** limit. **Kind:** E.

**What is left:** A write or a commit that was refused after its leader had appended it may still be stored, as in Kafka. Retry it with an idempotent producer, and it is stored once.

**Feature:** producing.

**Met:** in one fault.

**Two histories:** A leader's batch was lost on its way, or only its followers' answers were. It must answer within 5 s in both, and in the second its successor must keep the batch.

**Test:** `a_leader_cannot_tell_whether_a_write_that_it_refuses_will_take_effect`.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

A leader sends a batch to its followers, and then hears nothing from anybody. Either the batch was lost on its way, or only the answers
were. It sees the same in both runs, and must answer within 5 s (promise 4). It cannot acknowledge, since in the first run it has the only
copy. So it refuses in both.

In the second run its successor holds the batch, and must keep it. For all that the successor can tell, the answers did arrive and the write
was acknowledged (promise 1). A second round, in which followers learn of the commit before the client does, only moves the same doubt to
that round. So the three cannot all hold: an answer in bounded time, no loss of what was acknowledged, and no effect of what was refused.
The script plays both runs, and passes.
