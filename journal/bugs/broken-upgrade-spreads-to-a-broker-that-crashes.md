# broken-upgrade-spreads-to-a-broker-that-crashes

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** An upgrade had stopped at its first broker. A second was down for 4 s, and got the broken release too. The cluster had no controller until a rollback. It broke Q59.

**The cause.** `next_to_replace` evicted any outdated pod that was down, or in maintenance.

**The fix.** While a pod of the newest revision is unready, another is given that revision only if it runs somewhere, and the pod's own runs nowhere else.

**What would not do.** The check proposed to replace no pod at all meanwhile. But after a rollback the good pods are the newest, and without a quorum they are unready until the broken one has been replaced.

**The tests.** The case, `an_upgrade_that_has_stopped_at_a_pod_spreads_to_no_other` and `a_rollback_replaces_broken_pods_although_the_good_ones_have_no_quorum`.

**The cost.** None. A pod that someone else deletes still returns at the newest revision, since Kubernetes makes it so.
