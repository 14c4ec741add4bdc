# evicted-retry-stored-twice

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

An evicted producer's retry fails, since it may have been stored. The log told a retry by its id, its epoch and its first timestamp, and so missed two kinds.

**Renumbered.** The client takes a new epoch after that failure, and sends the batches behind it again. Renumbering keeps the timestamps, so a batch that is dated no later than the evicted ones
is refused unless its epoch is over ten higher, which is one for each batch that a producer can have in doubt. `producer_budget::only_a_batch_that_may_be_an_evicted_one_is_refused_wherever_the_state_has_been` shows it.
What a client sends under a new epoch and a new date, or ten epochs later, [no broker can know](new-epoch-stores-twice.md), with or without an eviction.

**Dated or cut anew.** Such a retry keeps its epoch, and begins at a sequence that its producer has used. So the bounds now have the highest evicted sequence too, and a batch that does not pass it is
refused whatever its date (`storage/src/log/evicted.rs`). By itself that would refuse some honest producers for two days, since a client that has been refused uses the same sequence again, or begins a new epoch at 0. A connection that
has had the refusal may therefore send one such batch, which goes by its date alone (`api/src/data/given_up.rs`).
`producer_budget::an_evicted_producers_retry_is_refused_whatever_its_date`, `…_however_it_is_cut` and `produce::a_retry_with_a_new_date_is_refused_after_an_eviction_…` show it. All three failed with `redated-retry-is-taken-for-new` planted.
On a real broker, a librdkafka producer that had written one record and was evicted had its next record refused, and the four after it stored. No stock client was made to date a retry anew.

**Sent twice on one connection.** An independent check confirmed on real processes that such a retry is refused on a new connection and at a successor. It then sent the retry twice on one connection without reading the refusal,
and that was stored twice. The broker cannot see whether its answer was read, but the records show it: a client that has not given a batch up sends the same first record under that sequence, however it dates or cuts the batch.
So the connection now remembers a checksum of that record's key and value, and only another record, or a new epoch, may take the sequence.
`produce::a_retry_with_a_new_date_is_stored_once_although_its_refusal_was_not_read` failed without that.

**Coarsened ids.** When the list of evicted ids takes too much room it is coarsened, and then also covers ids that are yet to be given out. The log is in the same state whether this producer has written or its neighbour has,
so within a bounded memory it must either refuse every newcomer there or store a retry of a first batch that has a new date. It used to go by the date. It now refuses, and the newcomer goes on with its next record or epoch.
`producer_budget::a_first_batch_is_stored_once_although_ids_were_coarsened` failed without that. To make it rarer, the ids of expired producers now give way before any evicted ones do.

A first attempt at this was undone, because a seed refused 41,300 batches and the partition took no write for 90 s. The simulated producer took a new id after each refusal. It now first takes a new epoch, as Java and librdkafka do.
**A client that does take a new id each time is still shut out in that state:** see the cost. Keeping the evicted ids on disk would avoid the choice, and was not tried.

**The simulator's excuse.** Once a run had lowered the budget, any refusal for an eviction passed. Now a batch that is sent for the first time, and exceeds all that was sent before, must not be refused (`sim/src/check/evictions.rs`).
Seed 9 caught `every-evicted-producer-is-refused`. The check does not ask whether the eviction itself was needed; scripts and the store's tests do.

**Cost.** A log that never evicts takes no more memory: a first form took 32 bytes more for each, and failed the fuzzer's limit for a partition. For up to two days after evictions in a partition, a producer that the log does not know gets one error there if its id is no newer than an evicted one of the same user and broker, and
its sequence is no higher than theirs. That includes an old producer that is new to the partition. Before, a later timestamp spared it. The bounds have a new format in checkpoints and between brokers. The old one is still read,
but `51b49a6` cannot read the state of a log that has evicted under this version.

The last two rules cost more:

- A client that keeps its epoch after the refusal, and sends the very same record again, is refused until it sends another.
- **For up to two days after evicted ids were coarsened, the first batch of every new producer is refused in that partition if its id comes from one of the older runs of brokers.** An application that makes a producer for each
  message then fails for most or all of them. It takes a full budget, of which the evicted ids alone have a sixteenth (20 bytes for each run of a broker and user in each log), or ids of 16,384 runs in one log, which only a forger has.
  Raising `producer.state.max.bytes` prevents it, but does not end it sooner. Status and `ShoalProducersRefused` show it, and it is [listed as a bug](coarsened-ids-refuse-newcomers.md).
- The first record of each idempotent batch goes through a second checksum. That was not measured.
