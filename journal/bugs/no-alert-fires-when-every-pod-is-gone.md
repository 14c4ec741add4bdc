# no-alert-fires-when-every-pod-is-gone

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** Nothing fired or was pending after 170 s. It breaks P77.

**The cause.** Without a target there is no `up`, so `max(up) == 0` is empty.

**The fix.** `ShoalNotScraped` fires for a job that has had a broker within a day, unless some target of it is up.

**The tests.** The case, and `deploy/alerts.test.yaml`, which `crates/shoal/tests/processes/http.rs` runs.

**The cost.** It also fires for a day after a cluster is removed on purpose, or its job is renamed.
