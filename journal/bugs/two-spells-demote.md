# two-spells-demote

**Status:** fixed. **Kind:** E.

**Found by:** [an eightieth of the harder target](../harder-target.md#the-runs-on-separate-machines), in which 136 leaders moved in the row of the stall.

**How it showed.** The stalled broker kept its leaders. Another, whose host was busy, had been found well again. It lagged anew 1.7 s later, and was demoted 3 ms after that.

**The cause.** A broker is demoted once it has answered late for 2.5 s. That time ran from the first finding to the last, across gaps of up to 5 s. So two short spells were enough, if they were far enough apart.

**The fix.** Spells still add up, but a gap counts only for the half second for which a finding stands. The script `two_short_spells_of_slowness_move_no_leader` failed before that.

**The cost.** A broker that is slow only now and then keeps its leaderships for more of its spells. It leaves its ISRs as soon as before.
