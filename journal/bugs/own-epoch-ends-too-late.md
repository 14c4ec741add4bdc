# own-epoch-ends-too-late

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the promises.

**How it showed.** A leader that had been replaced answered OffsetForLeaderEpoch for its own epoch with 10,634, and its successor with 10,622. Kafka answers the same, and we know of no client that it harms, but the guarantees promise otherwise.

**The cause.** [The earlier fix](epoch-ends-too-early.md) only ruled out an end that is too small. For its own epoch a leader gave the end of its log at once, with records that were not committed.

**The fix.** It gives its high watermark, or the start of its epoch if that is later. Unless its whole log is committed, it first confirms that it still leads, since a successor may have committed more of that epoch.

**The test.** `answers::nor_does_a_leader_end_its_own_epoch_after_a_record_that_its_successor_may_lack` failed without the fix.

**The cost.** While writes are under way, such a question costs a round trip to the followers, or to the controller. It fails where reads do.

**What an independent check found.** The first fix confirmed as for a latest offset, which a leader that is left alone with an unacknowledged write refuses. Java's consumer, which asks before its first fetch, then read nothing
for the whole outage. The confirmation is now a renewal of the lease for reads. `a_leader_that_is_left_alone_with_a_write_under_way_says_where_its_epoch_ends` and the case `lone-leader-stalls-java-consumer` hold that.

A second check found that those renewals began one after another, so that 200 lone partitions took over 10 s. They now all begin with the request. The case is `lone-leader-answers-one-by-one`.
It also saw that a lone leader refused to say where an *earlier* epoch ended, which was [a bug of its own](lone-successor-stalls-java-consumer.md).
