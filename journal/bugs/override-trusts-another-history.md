# override-trusts-another-history

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of the fix of [false-loss-alarms](false-loss-alarms.md).

An independent check found this by reading. It came with the fix for [false alarms](false-loss-alarms.md), by which an override casts no doubt below its winner's high watermark, since committed records are the same in every log.
That is untrue if the winner has missed an earlier override.

X goes down with records committed up to 150. An override makes Y lead from 100, and Y commits other records from there. Y goes down, X returns, and a second override makes X lead, with 150 on record.
If Y is then replaced, or must start over, its log is never compared with X's. It set aside only what it had from 150 on, so its acknowledged records from 100 to 150 were dropped without a copy.

Now the offset on record is no later than where any recovery that the winner has missed may have parted the histories (`elect_unvouched` in `controller/src/admin/partitions.rs`).
The script `own_word::an_override_that_undoes_another_has_the_records_in_between_set_aside` failed without this. It was not run on real processes, and nobody has checked the fix independently.

**Cost.** No encoding has changed. If the winner has missed a take-over, or more than eight recoveries, the other logs may be set aside from further back than they need be, and may raise an alarm for records that the winner has.
