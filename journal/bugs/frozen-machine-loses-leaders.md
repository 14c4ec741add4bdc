# frozen-machine-loses-leaders

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A virtual machine that was frozen for 1.8 s was fenced and lost its leaders, though a stall of 2 s is to move none. [One silent machine](../one-silent-machine.md) was fenced after 400 ms by default.

`machine.shortcut.enable` is now off by default, and the short wait for a whole rack stays. `a_machine_that_is_frozen_for_two_seconds_is_not_fenced_by_default` shows it. It fails with the fix taken out. The lower limit of
`anything_less_certain_is_fenced_after_the_long_wait` applies to the default again. The case holds.

**The cost:** one machine that loses power is fenced after 3 s, where it was after 0.45 s. In that entry's measurements the longest wait of a write was then 3.7 to 4.5 s, against 1.1 to 1.6 s. A cluster that never set the
setting changes with the upgrade.
