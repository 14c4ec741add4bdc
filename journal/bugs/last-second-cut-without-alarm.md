# last-second-cut-without-alarm

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, among the limits that the documents admitted.

When [two old disks have outvoted a third copy](two-old-disks-outvote.md), that copy sets aside what the winner lacks. It raises an alarm only if it knows one of those records to be committed.
Its high watermark reached the disk with the next write, so the alarm was missing when the two disks lacked only the last writes before the blackout.

**The attempt that failed** was to raise an alarm for every file that is set aside. 13 of 1,000 seeds then had an alarm although nothing was lost, since after any blackout under load a late broker has a tail that
the others never got.

**The fix** is that every in-sync replica [syncs the high watermark before a write is acknowledged](lone-replica-hides-the-tail.md), where the cost is recorded too. So an `.unconfirmed` file of a replica that was in
sync holds no acknowledged record, unless its own disk went back as well.

`a_record_that_two_old_disks_have_outvoted_is_set_aside` in `crates/sim/tests/scripts/blank_disks.rs` used to assert that there is no alarm when the power fails at once, and now demands one.
