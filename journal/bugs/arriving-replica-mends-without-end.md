# arriving-replica-mends-without-end

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** In seed 6000922 at `88dcde9e`, a follower mended one segment about 1,200 times in 90 s, and a move never ended.

**The cause.** A repair steps over lost offsets only if their segment has other damage, which a peer may supply. The leader's damage lay in two segments, so the metadata had the lost ranges 227..228 and 228..229. The follower's was one range, 227..229, which neither covers.
So it always seemed to have other damage. Each repair made the same holes again, and began before the follower could ask for the leader's empty batches.

**The fix.** Damage is lost if the lost ranges cover it together (`Store::step_over`).

**The test.** `damage_that_is_lost_in_two_parts_is_not_mended_again_and_again`.
