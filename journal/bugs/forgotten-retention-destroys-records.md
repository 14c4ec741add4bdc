# forgotten-retention-destroys-records

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `forgotten-retention-destroys-records`, a voter that had missed the lifting of a retention took over. The old 20 s deleted all 100 records, while the alarm was open.

**The cause.** Expiry asked only whether the settings were the newest on record, and not whether the record had gone back.

**The fix.** While an alarm about lost decisions is open, nothing expires or is compacted, on disks or in the object store, and no group's offsets expire. That is the alarm of a take-over, of adopted backups, or that the metadata has gone back. The alarm and the status say so. `Image::retention_of` is the one place that says what a topic may forget.

The alarm's last words are its mark. A new field would have protected nothing below cluster version 11. The retention is made endless, and findings are not held back, since a compaction that a replica owes its readers must still run. Local copies of uploaded records are still trimmed, and the brokers' own topics compacted. Metadata that goes back [with no alarm](old-voters-go-on-without-a-later-one.md) is another bug, and so is [a leader of 0.3.0](old-broker-expires-while-the-alarm-says-that-nothing-does.md).

**The tests.** The case, `lost_decisions::a_retention_that_has_gone_back_deletes_nothing_until_the_alarm_is_acknowledged`, and those in `crates/metadata/src/loss.rs`.

**The cost.** Disks fill, and deleted keys stay, until an operator acknowledges the alarm.
