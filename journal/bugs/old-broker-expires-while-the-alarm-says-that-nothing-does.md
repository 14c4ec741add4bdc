# old-broker-expires-while-the-alarm-says-that-nothing-does

**Status:** partly fixed. **Kind:** A.

**What is left:** After a take-over amid an upgrade, a leader that runs 0.3.0 still deletes by a retention that may have gone back, though the alarm says that nothing expires. The status names such brokers.

**Met:** in rare faults.

**Test:** `old-broker-expires-while-the-alarm-says-that-nothing-does`

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A new broker that had missed the lifting of a retention took over. Two of 0.3.0 returned, and all 100 records were deleted.

**The cause.** [The pause](forgotten-retention-destroys-records.md) is marked by the alarm's words, which 0.3.0 does not read.

**What was done.** The status and the guides now say that old brokers do not pause. That prevents no loss.

**A fix to try:** While settings are in doubt, let such a broker lead only where no other copy can. Refusing it altogether would keep the survivors of a take-over from following it.
