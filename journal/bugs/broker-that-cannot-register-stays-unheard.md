# broker-that-cannot-register-stays-unheard

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's seeds.

**How it showed.** In seed 626 at 31e9cab8, a partition had no leader 15 s after a blackout. One broker got no metadata, and another's floating-address hook hung. Neither held a replica of it.

**The cause.** Elections [wait while the unheard could hold a later ISR](../waiting-for-a-later-isr.md), and only a registered run was heard. The second broker was up and knew of no lost decision, but could not register.
At first the seeds' check was [widened to excuse that](../replaced-tests-0.5.0/rollbacks.md). It is strict again.

**The fix.** Such a run calls the controller, which asks it in turn, since only an answer to the controller's own run is known to be fresh. The election then does not count that broker as unheard. No message or record is new.

It stays unheard on record, so nothing expires. Striking it off would be unsound: once the alarm says that decisions are lost, any broker may hold a log that no replica on record has, and only a registered run reports its logs.
Elections then wait for it as before.

**The test.** `brokers_that_cannot_register_end_the_wait_unless_they_know_of_lost_decisions` was seen to fail without the fix. Its second half has a forgotten move to those brokers, and catches the planted `unregistered-word-hides-lost-decisions`.
It did not at first, since they had spoken before the controller registered. No script of lost decisions caught `election-ignores-the-alarm` either, so that has a new one.
