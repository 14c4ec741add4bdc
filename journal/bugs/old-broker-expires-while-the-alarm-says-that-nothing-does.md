# old-broker-expires-while-the-alarm-says-that-nothing-does

**Status:** partly fixed. **Kind:** A.

**What is left:** After a take-over amid an upgrade, brokers of 0.3.0 delete by a retention that may have gone back if one of them becomes the controller. The status names such brokers.

**Met:** in rare faults.

**Test:** `old-controller-expires-while-the-alarm-says-that-nothing-does`.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `old-broker-expires-while-the-alarm-says-that-nothing-does`, a new broker that had missed the lifting of a retention took over. Two of 0.3.0 returned, and all 100 records were deleted.

**The cause.** [The pause](forgotten-retention-destroys-records.md) is marked by the alarm's words, which 0.3.0 does not read.

**The fix.** No broker deletes without a read index. While the alarm is open, a new controller gives none to a broker of 0.3.0. The case holds. Keeping such brokers from leading would not have helped there, since they had the only copies.

**Why the rest stays.** An old controller answers anybody. To give old brokers no vote would leave the cluster with one voter.

**The cost.** Until the alarm is acknowledged, old brokers take no admin requests, and serve no reads while an in-sync follower is silent.
