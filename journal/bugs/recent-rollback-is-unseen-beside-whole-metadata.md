# recent-rollback-is-unseen-beside-whole-metadata

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `recent-rollback-is-unseen-beside-whole-metadata`, the power failed 5 s after a write, and the three copies came back from snapshots. Ten records were gone, and the status was Healthy.

**The cause.** The controller gathered the counts of synced frames for 20 s before it recorded them.

**The fix.** It records them each second, so such copies wait for a newer disk or an override. No write waits for the controller, so the last three seconds stay part of [a limit](rollback-unseen.md).

**The tests.** The case, and `restores::snapshots_of_every_copy_wait_for_an_operator_if_they_lack_a_write_of_three_seconds_ago`.

**The cost.** While records are written, the metadata gets up to one entry a second in place of one in 20 s. Each costs every broker up to two syncs. An idle cluster still writes none.
