# successor-forgets-the-blackout

**Status:** fixed. **Kind:** A.

**Found by:** an independent check, as a lead that a unit test then confirmed.

**How it showed.** After a blackout, two copies wait 5 s for a third. With a change of controller meanwhile, a write was taken after 2.3 s, against 6.4 s without. Had both disks been old, records would have been lost that the guarantees call safe. That loss was not staged.

**The cause.** Only a controller that was elected before it had registered its restart knew of the blackout. Its successor had registered already, and so saw no reason to wait for a member that was fenced.

**The first fix** had an election wait if the controller's own broker had registered within the last 10 s. A controller whose broker had stayed up, while the three copies lost their power, still did not wait.

**The fix.** No controller can know that a member which is down is not starting. So two copies always wait 5 s for it, and the guess is gone (`controller/src/recovery.rs`).
A third copy that is later than that can still be outvoted, which is [two-old-disks-outvote](two-old-disks-outvote.md).

**The tests.** `failover::a_change_of_controller_after_a_blackout_does_not_end_the_wait_for_the_third`, among the controller's tests, was seen to fail without the first fix, and
`a_controller_whose_own_broker_stayed_up_waits_for_the_third_too` without the second. Neither was tried on real processes.

**The cost.** An election among two restarted copies, whose third is in sync and down, takes up to 5 s longer although there was no blackout.
