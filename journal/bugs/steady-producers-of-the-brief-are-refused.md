# steady-producers-of-the-brief-are-refused

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 4,000 producers and no fault, stock Java failed 8% of its sends. In a smaller run with kills, librdkafka stored records twice and out of order. It breaks N2, P59.

**The cause.** `Evicted::may_hold_sequence` keeps one highest sequence for all evicted producers of an owner, so a steady producer's next batch looks like a retry.

**The fix** has four parts.

- The default budget is 1 GiB, where these producers take 435 MB. Producers of one batch get 256 MiB of it, so an application that makes one for each record takes no more memory than it did.
- Before any producer of a tier is evicted from a log, all of them keep only their last committed batch, the longest silent first. That is 112 bytes in place of 272, and gets no new batch refused. So the default holds up to six times as many steady ones.
  Newcomers are still evicted before steady producers shrink, or a flood would get the retries of those refused.
- Each change of leaders left five more batches for every producer, up to 1,392 bytes, and producers that had gone kept theirs for two days. Once half of the budget is used, one log in each sweep forgets the batches that are ten minutes old.
- The status is Degraded for five minutes after such a refusal.

**The tests.** The case of this name, `steady_producers_keep_their_last_batches_before_any_is_evicted` and `old_batches_are_forgotten_once_half_of_the_budget_is_used`.

**The cost.** A broker that really has so many producers takes more memory. A retry of a batch that was forgotten is refused like an evicted producer's. Whoever provokes a refusal holds up, for five minutes, a script that waits for Healthy.
We did not size the budget by the machine's memory: a follower must remember what its leader does.
