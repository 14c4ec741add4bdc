# two-survivors-take-over

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `two-survivors-take-over`, two survivors that were restarted together with `--take-over` both became controllers, and stayed so.

**The cause.** Neither heeded the other's plan, and both leapt to the same term and index.

**The fix.** Only a broker that plans a take-over asks for its peers' logs. One that is asked by a lower id puts its own off by 3 s, and then finds a controller. It does not give up, since the other may turn out unable. No message has changed.

**The tests.** The case, and `lost_decisions::of_two_survivors_that_are_told_to_take_over_only_one_does`.

**The cost.** None. Survivors that cannot reach each other cannot know.
