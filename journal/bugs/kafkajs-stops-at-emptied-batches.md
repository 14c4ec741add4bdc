# kafkajs-stops-at-emptied-batches

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

**How it showed.** 50,000 short-lived idempotent producers each wrote the same key of a compacted topic. In 30 s and 13,287 fetches, KafkaJS did not get past their batches.

**The cause.** A fetch passes over only so many batches without records, and then sends the last. KafkaJS does not move on for such a batch, and kafka-go is not sent it.

**The fix** (`api/src/data/fetch/bookmarks.rs`). The broker remembers how far the fetch got. If a client asks for the same offset again, with the same isolation and under the same leader epoch, it goes on from there. To read on to a record within one fetch would have been work without a bound.

**The tests.** The case of this name, and `a_client_that_asks_again_gets_past_more_emptied_batches_than_one_fetch_passes`.

**The cost.** Up to 32,768 bookmarks, of about 200 bytes each.
