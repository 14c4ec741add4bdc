# evicted-retry-stored-twice

**Status:** partly fixed. **Kind:** B.

**What is left:** After an eviction, a client that gives a retry new timestamps, cuts its batches anew, or takes over ten epochs meanwhile can still store records twice. The broker has nothing left to know them by. Raise `producer.state.max.bytes` if status shows refusals. `producer_budget::an_evicted_producers_retry_is_refused_whatever_its_date` shows it, and is expected to fail.

An evicted producer's retry fails, since it may have been stored. Its client then takes a new epoch and sends the batches behind it again. A
higher epoch counted as proof that a batch was new, so those could be stored twice.

Renumbering keeps the records' timestamps. So a batch that is dated no later than the evicted ones is now refused unless its epoch is over
ten higher, which is one for each batch that a producer can have in doubt (`storage/src/log/evicted.rs`). Each batch in doubt then fails by
itself, and the application hears of it.

`producer_budget::only_a_batch_that_may_be_an_evicted_one_is_refused_wherever_the_state_has_been` shows it, and failed without the fix. It
was not tried with a stock client. An evicted producer that dates new records in the past now has up to eleven batches refused, where it had
one.
