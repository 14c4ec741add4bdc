# concurrent-kafkajs-stores-twice

**Status:** partly fixed. **Kind:** B.

**What is left:** An idempotent KafkaJS with concurrent sends can store a record twice if the leader changes again before the retry.

**Met:** in one fault.

**Test:** `the_next_leader_refuses_an_overtaken_batch_too`.

**Found by:** an independent check of the fixes.

**How it showed.** In `concurrent-kafkajs-stores-twice`, three killed leaders doubled 10 to 17 confirmed records.

**The cause.** A batch was stored and its answer lost. KafkaJS wound back, and another send took its sequence. Its retry then came under the next free sequence, and was compared with nothing.

**The fix.** A leader that stores a batch out of sequence remembers, for two minutes, the last batch that each recent leader took from that producer. A batch that repeats one of them fails with UNKNOWN_SERVER_ERROR, [until that answer has got through](lost-refusal-lets-kafkajs-store-twice.md) (`replication/src/leader/overtaken.rs`). It is only in that leader's memory. A split send has nothing remembered if its connection was told that the overtaken batch's request failed for good. Otherwise each refusal could lead to one of its other parts.

| Option that lost, on reasoning | Why |
|---|---|
| Confirm it as a retry | It may be a new record with the same contents, which would be lost. |
| Have the other sends retry until the first has come again | Each needless retry can [lose records without keys](reminder-makes-kafkajs-lose-records.md). |

**The tests.** The case, which failed before, `an_overtaken_batch_of_a_split_send_is_not_stored_again`, `the_refusal_of_one_part_leads_to_none_of_the_others` and `an_overtaken_batch_that_comes_again_under_a_later_sequence_is_refused_once`.

**The cost.** That send fails although its records are stored, so an application that repeats it stores them twice. For two minutes the producer's batches are compared, and such a leader may need its disk for that.
