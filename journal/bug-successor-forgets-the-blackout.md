# successor-forgets-the-blackout

**Status:** partly fixed. **Kind:** A.

**What is left:** A new controller still does not wait for a third copy that is fenced if its own broker has been up and well for over 10 s. Two old disks can then outvote the third, as in [two-old-disks-outvote](bug-two-old-disks-outvote.md), whose test is expected to fail.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** After a blackout, two copies wait 5 s for a third. With a change of controller meanwhile, a write was taken after 2.3 s, against 6.4 s without. Had both disks been old, records would have been lost that the guarantees call safe. That loss was not staged.

**The cause.** Only a controller that was elected before it had registered its restart knew of the blackout. Its successor had registered already, and so saw no reason to wait for a member that was fenced.

**The fix.** An election also waits if the controller's own broker registered, or changed its health, before the term began and within the last 10 s (`controller/src/history.rs`).

**The test.** `failover::a_change_of_controller_after_a_blackout_does_not_end_the_wait_for_the_third`, among the controller's tests, was seen to fail without the fix. It was not tried again on real processes.

**The cost.** Under such a controller, an election among two restarted copies may take up to 5 s longer although there was no blackout.
