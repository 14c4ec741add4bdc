# paused-broker-does-not-follow-voters-that-went-back

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A broker was paused while the voters went back to snapshots. It then ran on, out of the cluster, until somebody restarted it. No record was lost.

**The cause.** Its image was of the lost history, so no entry fitted, and nothing told it so.

**The fix.** A broker without a vote calls the controller if it has applied no entry of that reign for 2 s. Once the alarm is on record, the controller answers a witness of a lost decision with a place at which its log differs.
The broker then exits and says why, and its supervisor starts it again, as one does whose registration is lost.

**Why it does not follow in the same run.** The voters may have forgotten that its replicas fell behind, and would trust them. A new run must be vouched for. Its epochs and topic ids in memory are of the lost history too.

**The tests.** `witnesses::a_run_that_has_applied_lost_decisions_raises_the_alarm_and_ends`, and the case of this name. That now starts the broker again if it has exited with those words, and then also demands every record.

**The cost.** Without a supervisor, an operator must start it. That exit is [an open bug](broker-exits-for-lost-decisions.md), whose case keeps the old demand.
