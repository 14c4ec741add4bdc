# hole-before-a-gap-is-mended-for-ever

**Status:** fixed. **Kind:** C.

**Found by:** the simulator's seed 770003679, at `55896bb3`.

**How it showed.** Both copies of a compacted partition lost one record, which was given up. The leader copied its segment again twice a second for good, and no reader got past the record.

**The cause.** A read knows damage only by the sound batches around it. The repair left a hole for the record, and took the gap after it from the other copy. The next read found both damaged again.
Each repair began a generation, so the follower was never replaced in time, and the skip waited for that.

**The fix.** A repair ends its segment at a hole that a gap follows, as a replacement already did.

**The tests.** `damage::a_lost_record_before_a_gap_can_be_given_up`, and `damage::until_then_its_segment_is_mended_only_once`, which counted 226 repairs in two minutes. Both fail without the fix.

**What was not built.** An empty batch after the hole would bound it too, but could overlap a batch that another replica still has.

**The cost.** One more segment for each such hole.
