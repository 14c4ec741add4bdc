# evicted-retry-stored-twice

**Status:** partly fixed. **Kind:** B.

**What is left:** A producer's first batch in a partition can be stored twice if the producer is evicted, its client gives the retry new timestamps, and even the list of evicted ids has had to be shortened. That takes a sixteenth of `producer.state.max.bytes` for the list alone, so raise that if status shows refusals. So can any batch of an evicted producer whose client dates its retries anew, and sends one again on the connection that has refused it. `producer_budget::a_first_batch_is_stored_once_although_ids_were_coarsened` is expected to fail. For the resend, `produce::a_retry_with_a_new_date_is_stored_once_although_its_refusal_was_not_read` is expected to fail.

An evicted producer's retry fails, since it may have been stored. The log told a retry by its id, its epoch and its first timestamp, and so missed two kinds.

**Renumbered.** The client takes a new epoch after that failure, and sends the batches behind it again. Renumbering keeps the timestamps, so a batch that is dated no later than the evicted ones
is refused unless its epoch is over ten higher, which is one for each batch that a producer can have in doubt. `producer_budget::only_a_batch_that_may_be_an_evicted_one_is_refused_wherever_the_state_has_been` shows it.
What a client sends under a new epoch and a new date, or ten epochs later, [no broker can know](bug-new-epoch-stores-twice.md), with or without an eviction.

**Dated or cut anew.** Such a retry keeps its epoch, and begins at a sequence that its producer has used. So the bounds now have the highest evicted sequence too, and a batch that does not pass it is
refused whatever its date (`storage/src/log/evicted.rs`). By itself that would refuse some honest producers for two days, since a client that has been refused uses the same sequence again, or begins a new epoch at 0. A connection that
has had the refusal may therefore send one such batch, which goes by its date alone (`api/src/data/given_up.rs`).
`producer_budget::an_evicted_producers_retry_is_refused_whatever_its_date`, `…_however_it_is_cut` and `produce::a_retry_with_a_new_date_is_refused_after_an_eviction_…` show it. All three failed with `redated-retry-is-taken-for-new` planted.
On a real broker, a librdkafka producer that had written one record and was evicted had its next record refused, and the four after it stored. No stock client was made to date a retry anew.

An independent check confirmed on real processes that such a retry is refused on a new connection and at a successor. It then sent the retry twice on one connection without reading the refusal, and that was stored twice.
The broker cannot see whether its answer was read. Java and librdkafka connect anew before they retry. The check also noticed that a replacement which was turned away at once used up the connection's one try. That is mended, and has no test.

**The attempt that failed.** At first the new rule also held for ids that are only covered because their list was coarsened. Those include ids that are yet to be given out, so no new producer could begin: a seed
refused 41,300 batches, and the partition took no write for 90 s. The log is in the same state whether this producer has written or its neighbour has, so within a bounded memory it must either refuse every
newcomer or store this retry. A first batch there goes by its date. Keeping the evicted ids on disk would close it, and was not tried.

**The simulator's excuse.** Once a run had lowered the budget, any refusal for an eviction passed. Now a batch that is sent for the first time, and exceeds all that was sent before, must not be refused (`sim/src/check/evictions.rs`).
Seed 9 caught `every-evicted-producer-is-refused`. The check does not ask whether the eviction itself was needed; scripts and the store's tests do.

**Cost.** A log that never evicts takes no more memory: a first form took 32 bytes more for each, and failed the fuzzer's limit for a partition. For up to two days after evictions in a partition, a producer that the log does not know gets one error there if its id is no newer than an evicted one of the same user and broker, and
its sequence is no higher than theirs. That includes an old producer that is new to the partition. Before, a later timestamp spared it. The bounds have a new format in checkpoints and between brokers. The old one is still read,
but `51b49a6` cannot read the state of a log that has evicted under this version.
