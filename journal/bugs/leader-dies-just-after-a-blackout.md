# leader-dies-just-after-a-blackout

**Status:** partly fixed. **Kind:** C.

**Feature:** failover. **Title:** A leader that dies just after a blackout can be waited for.

**What is left:** If the new leader dies just after a blackout, replicas that lack its last unacknowledged records, or its last high watermark, wait for it or for `shoal gone`.

**Met:** in rare faults.

**Test:** `shorter_logs_succeed_a_leader_that_dies_just_after_a_blackout`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `leader-dies-just-after-a-blackout`, all returned, and the new leader was killed as soon as it was named. Two copies with every record waited for it.

| Cause | Fix | Test, in `absentees.rs` |
|---|---|---|
| Only a leader could vouch for a restarted replica. | From cluster version 11 the election trusts every sound in-sync log that equals the winner's. | `equal_logs_succeed_a_leader_that_dies_just_after_a_blackout` |
| Brokers register a few milliseconds apart. Meanwhile Metadata named the dead run of the last one as the leader. So the case killed a broker that had yet to report its log, which is as if it had not returned. The logs of four failed runs all show that. | For the first 5 s in which it is asked, a broker names no leader that is unheard since a blackout. | `a_run_that_has_died_in_a_blackout_is_not_named_as_leader` |
| The same records did not count as equal under an earlier stamp, as when the power fails just after an election. | They do, if every member has them. Otherwise another log could outrank a trusted one. | `equal_records_succeed_a_leader_that_dies_just_after_two_blackouts` |

On a loaded machine the case had failed in 4 runs of 12 with the first fix alone. With all three it held in 24 of 24.

**Why not shorter logs.** A record can be read before any disk says that it is committed. So a shorter log cannot be told from an old one that lacks such a record. Nor can a lower high watermark be told from an old one, which would hide an acknowledged record.

**The cost.** A leader that has outlived the blackout, and is cut off from the controller alone, is named up to 5 s late.

**Why the rest stays.** That wait is the price of never losing a record. After a blackout any number of disks may be old, and the dead leader's may be the only one that is not. Two equal, shorter logs do not rule that out: both may have come from one backup.
