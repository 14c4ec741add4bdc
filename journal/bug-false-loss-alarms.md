# false-loss-alarms

**Status:** partly fixed. **Kind:** B.

**What is left:** A replica that was away through a take-over, or through more than eight unvouched elections, and that has been replaced or has fallen behind its leader's start by the time it returns, may raise an alarm for records that the cluster still has. Three seeds of 100,000 raise a false alarm for reasons that were not traced. Nothing is lost: compare the file with the topic. `a_log_that_has_missed_many_elections_is_doubted_no_further_than_they_call_for` is expected to fail.

A loss alarm says that records may be lost. A log that is compared with its leader's raises one only for committed records that the leader lacks. False ones come from logs that are dropped without being compared,
which go by what the partition's lineage says of the elections that they missed.

| The false alarm | Now | Test, in `own_word.rs` |
|---|---|---|
| A single copy came back on another disk, though it was only unmounted. | [It waits](bug-single-copy-unmounted.md), and raises none if its disk returns. | `a_single_copy_waits_for_its_disk_to_be_mounted` |
| An override cast doubt on every record of every other copy. | It casts doubt from the winner's high watermark on, since committed records are the same in every log. An alarm then means that this copy had committed more. | `a_copy_that_missed_an_override_raises_no_alarm_for_what_the_winner_had` |
| [A take-over](bug-old-replica-after-take-over.md) cast doubt on logs that had been removed before it. | Every replica that it trusts has their committed records, so only the rest is set aside, with no alarm. | `a_copy_that_was_removed_before_a_take_over_raises_no_alarm` |

The planted bugs of the last two are `override-doubts-every-record` and `take-over-doubts-removed-logs`. The seeds again fail on any alarm but the take-over's own, in a run that has lost nothing.

**Why the rest stays.** After a take-over the lost decisions may include an override, so two logs can hold other records at the same committed offsets, and no offset in the lineage can clear one.
Only a comparison with the leader can, and a removed replica has no link to it. That was not built. Where the leader has already deleted those offsets, not even that can tell.
A lineage keeps eight elections, and merges older ones towards more doubt. Merging towards less would hide real losses, and being exact takes a list without a bound in every partition's metadata.
