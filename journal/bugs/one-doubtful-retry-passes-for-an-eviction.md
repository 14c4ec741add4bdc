# one-doubtful-retry-passes-for-an-eviction

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the work on 0.6.0.

**How it shows.** A cluster has one producer, which repeats a batch with a new date after the original was deleted. The status exits with 3, and says that broker 1 "is refusing some writes after evicting producers". 0.5.0 stays Healthy.
It first showed under load and faults, far below the budget, where no client saw any such error. That refusal probably went to a late request over a connection that its client had left.
That breaks P75 and P113, and holds up the loop of an upgrade for five minutes.

**The cause.** `Leader::take` answers every `SequenceCheck::Unknowable` with `Refusal::EvictedProducer`, which `handle_written` counts as `refused_after_eviction`. That includes other headers, a deleted original, and KafkaJS's records that were dealt anew. The count now sets the health too (`status/src/findings.rs`).

**The fix.** The refusal says whether the log's memory of producers is to blame, and only then is it counted. The client's answer is the same.

**The test.** The case of this name.

**The cost.** None. No release had this bug in its health, though 0.5.0's metric counted such retries too.
