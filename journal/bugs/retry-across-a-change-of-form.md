# retry-across-a-change-of-form

**Status:** partly fixed. **Kind:** E.

**Feature:** producing. **Title:** A retry can fail after a change of the topic's codec.

**What is left:** An idempotent producer's retry fails with UNKNOWN_SERVER_ERROR if its original was recompressed and has been deleted or compacted, and the topic's codec or its level has changed since. Nothing is lost or stored twice. `retries::and_if_it_has_left_a_codec` is expected to fail.

**Met:** in rare faults.

**Test:** `and_if_it_has_left_a_codec`.

**Found by:** the simulator's seeds 1793 and 1804, at `7e40948e`.

Once its original is gone, a retry is told by its checksum. But that is of the batch as it was stored, and the retry was first given the topic's present codec and timestamps.

**The fix.** A recompressed batch keeps what its client sent until it is appended, and both forms are tried with both types of timestamps. Keeping only the checksum that was sent missed a new codec on a topic with LogAppendTime. `retries::they_are_one_also_if_the_topic_has_since_got_a_codec_or_another_type_of_timestamps` shows it.

**Why the rest stays.** It would take the old codec and its level, which no log notes, or a second checksum of every write. Going by the sequence alone would bring back [a loss](other-contents-pass-for-a-retry.md).
