# resting-follower-keeps-writes-waiting

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** No write was acknowledged for 38 s, with two live replicas and 100 KB to copy. It breaks P31, P115.

**The cause.** `least_hurry` sends a resting follower only what is urgent, and `Progress::hurry` calls it paced even when writes need it.

**The fix.** While a partition cannot take writes, its followers are urgent, but for those that are being moved there. The change of metadata that makes it so puts them into the urgent queue.
We did not end a rest at the first sounding that is answered: a link that flaps would then hold up writes that do not need it.

**The tests.** The case of this name, and `a_follower_that_rests_is_fed_at_once_when_writes_need_it`.

**The cost.** Such catching up obeys no pace, so other partitions' writes can feel it.
