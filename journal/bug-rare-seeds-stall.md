# rare-seeds-stall

**Status:** open, no time. **Kind:** E.

**What is left:** In four seeds of 100,000, a partition had no working leader for 15 s, a broker did not register in time, or a floating address led to the wrong broker. The causes are not known. No record is known to be lost by them. `a_leader_that_is_of_no_use_is_replaced_in_a_rare_seed_too` is expected to fail.

The seeds are 78067319 and 78094306 (no leader), 78053579 (no registration) and 78039099 (the address), at `806633e`. None was traced, and they probably have different causes.
