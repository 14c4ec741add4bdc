# forced-leader-commits-an-aborted-record

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** The other partition showed the abort. The command had warned only of lost writes. It breaks X2, P73.

**The cause.** `markers::append_lacking` lets any later marker close what is open.

**The fix,** from cluster version 13. The coordinator keeps the number of the last abort that each partition has confirmed (`past_aborts.rs`), and sends it before markers and with permits. A leader acts on that only if the producer has had something open since before an override, and the log has no marker as late. It then aborts what is open. While such a transaction is open, each write asks for a permit, so that no new one shares that fate.

**What lost,** on reading. To abort all that is older than the override would drop a confirmed commit whose records are all there. One number for all partitions would drop the open transaction of a producer that had last aborted elsewhere. To send the old abort as an ordinary marker would append one to every log that has forgotten its producer.

**The tests.** The case, and `a_forced_leader_that_has_missed_an_end_commits_only_what_was_committed`.

**The cost.** A few bytes in a transactional id's record for each partition in which it has ever aborted. Only the latest 256 are kept, and none from before the raise. A commit is dropped if the forced leader has missed both its marker and a later abort.
