# frequent-pauses-count-as-none

**Status:** fixed. **Kind:** E.

**The bug.** A pause of 80 ms [draws a reaction only where hiccups are rare](../slowest-waits.md#a-stalled-follower). A broker that paused three times a second counted as never pausing, and was dropped from its in-sync sets for a moment. Nothing is lost.

**Found by:** `where_all_are_slowish_a_host_that_takes_four_times_as_long_is_left_alone`, under one or two sets of dice in eight, and calm seed 9.

**The causes.** The controller noted a hiccup only once it had heard of no pause for 500 ms. And a peer reported a pause only at twice the others' longest wait, so beside waits of 20 to 40 ms it reported the long pauses and not the short ones.

**The fix.** A peer's word of a pause that began after its last word also makes a hiccup. Short pauses are reported wherever a long one would draw a reaction. The second change alone mended the seed, and made the script fail in nine runs of nine, which showed the first cause.
