# controller-that-commits-nothing-is-healthy

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `new-config-value-stops-the-controller`, an entry never committed, and no later one did. The status said Healthy, and every `/readyz` was 200.

**The cause.** Answered heartbeats were taken as proof that the controller works.

**The fix.** A controller whose entry has been in flight for 4 s says Failing, and is not ready. `shoal status` always asks the controller before it says Healthy. It does not step down for this: a successor would need the same voters, and reads would lose their read indexes.

**The tests.** `lost_decisions::a_controller_whose_decisions_do_not_commit_is_not_ready`, and `what_only_the_answering_broker_knows_takes_healthy_back`.

**The cost.** None. Of the dashboards and metrics, only the controller's show it.
