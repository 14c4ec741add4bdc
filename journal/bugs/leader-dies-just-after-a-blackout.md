# leader-dies-just-after-a-blackout

**Status:** partly fixed. **Kind:** C.

**What is left:** If the new leader dies just after a blackout, copies that lack its last unacknowledged records, and at times equal ones too, wait for it, or for `shoal gone`.

**Met:** in rare faults.

**Test:** `shorter_logs_succeed_a_leader_that_dies_just_after_a_blackout`, `leader-dies-just-after-a-blackout`.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `leader-dies-just-after-a-blackout`, all returned, and the new leader was killed as soon as it was named. Two copies with every record waited for it.

**The cause.** Only a leader could vouch for a restarted replica.

**The fix.** From cluster version 11 the election trusts every sound in-sync log that equals the winner's. The case holds, and so does `absentees::equal_logs_succeed_a_leader_that_dies_just_after_a_blackout`.

**Why not shorter logs.** A record can be read before any disk says that it is committed. So a shorter log cannot be told from an old one that lacks such a record.

The case has since failed in two runs of all the cases, on a loaded machine. Its logs should be equal, so there is another cause, which was not traced.
