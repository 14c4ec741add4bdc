# one-doubtful-retry-passes-for-an-eviction

**Status:** open. **Kind:** E.

**Feature:** producing. **Title:** One retry that cannot be judged makes the status Degraded, and blames evictions.

**What is left:** After any batch that is not provably new or a retry, the status is Degraded for five minutes and advises a higher `producer.state.max.bytes`, even if nobody was evicted. `shoal status --wait` waits with it. Look at `shoal_evicted_producers_total`.

**Met:** in one fault.

**Test:** `one-doubtful-retry-passes-for-an-eviction`.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A cluster has one producer, which repeats a batch with a new date after the original was deleted. The status exits with 3, and says that broker 1 "is refusing some writes after evicting producers". 0.5.0 stays Healthy.
It first showed under load and faults, far below the budget, where no client saw any such error. That refusal probably went to a late request over a connection that its client had left.
That breaks P75 and P113, and holds up the loop of an upgrade for five minutes.

**The cause.** `Leader::take` answers every `SequenceCheck::Unknowable` with `Refusal::EvictedProducer`, which `handle_written` counts as `refused_after_eviction`. That includes other headers, a deleted original, and KafkaJS's records that were dealt anew. The count now sets the health too (`status/src/findings.rs`).

**A fix to try.** Count only what an eviction or a thinning has made unknowable.
