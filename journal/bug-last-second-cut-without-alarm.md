# last-second-cut-without-alarm

**Status:** open, tried. **Kind:** A.

**What is left:** If two disks are rolled back by only the last writes, and the third broker is over 5 s late, those writes go to a `.unconfirmed` file with an event but no alarm. After restoring disks, read such files. `two_old_disks_do_not_outvote_a_third_copy_that_returns_much_later` shows it.

When [two old disks have outvoted a third copy](bug-two-old-disks-outvote.md), that copy sets aside what the winner lacks. It raises an alarm only if it knows one of those records to be committed.
Its high watermark reaches the disk with the next write, so the alarm is missing when the two disks lack only the last writes before the blackout.

**The attempt** was to raise an alarm for every file that is set aside. 13 of 1,000 seeds then failed with an alarm although nothing was lost. After any blackout under load, a late broker has a tail that
the others never got, and its disk holds the same bytes as in the first case. So the attempt traded a loss that needs two restored disks for a false alarm after ordinary power cuts, and was undone.
Telling the two apart would take a sync of the high watermark on every replica before each acknowledgement, which doubles a write's wait. That was not built.

The longer wait for a third copy has made the election itself rarer.
