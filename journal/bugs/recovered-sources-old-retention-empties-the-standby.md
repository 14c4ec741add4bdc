# recovered-sources-old-retention-empties-the-standby

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.5.0.

**How it showed.** A running mirror follows the old configs and lost commits of a recovered source, which can take the last copy of records. All 100 records expired after the promotion. After a take-over, the only copy of a commit was deleted. It broke N4, Q5, M6.

**The cause.** The mirror never read its source's loss alarms, and followed whatever that had been set back to.

**The fix.** While the source has an open alarm, no commit is deleted at the standby, and cuts keep the time of the last one before it. If it has lost decisions, no config, right, deletion or compaction is followed either, but for ACLs that deny, and a planned promotion refuses. The mirror warns, and its status fails. See [the design](../proof-of-copies.md).

**The tests.** `a_source_with_a_loss_alarm_gets_no_later_time_and_after_lost_decisions_deletes_nothing`, the seeds of the standbys, and the cases of this name and `mirror-deletes-the-commits-that-its-source-has-lost`.

**The cost.** Three small requests for each cut. Until the alarm is acknowledged, a standby of a source that has lost decisions grows, and follows no revocation.
