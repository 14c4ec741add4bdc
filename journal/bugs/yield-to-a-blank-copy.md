# yield-to-a-blank-copy

**Status:** fixed. **Kind:** A.

**Found by:** the simulator's first seeds with failing reads.

Found by the first thousand seeds with failing reads. A leader could not read its newest records for a moment, and so yielded the next election to a follower that had all the
committed ones. That follower's disk was then wiped. The first went on yielding, and the empty log won. The records were set aside, but no longer served.

The wish to yield lasted as long as the damage, and a yielding report ranked below a blank one. Now a log yields only for damage that has lasted 5 s, for at most 5 s,
and not once it has followed another. No blank copy wins against it. Test: `failover::a_damaged_log_does_not_yield_to_a_blank_one` in the controller.
Cost: writes wait 5 s longer in the rare case that needs a yield. Lasting damage together with a rollback of the other disk is still two forgetful disks.
