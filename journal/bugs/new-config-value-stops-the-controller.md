# new-config-value-stops-the-controller

**Status:** open, no time. **Kind:** C.

**What is left:** Amid an upgrade from 0.2.0, `local.retention.bytes=-1` stops all failover or bars the way back, and the status is Healthy.

**Met:** in one fault.

**Test:** `new-config-value-stops-the-controller`, `new-config-value-bars-the-way-back`.

**Found by:** an independent check of 0.3.0.

- `new-config-value-stops-the-controller`: U1, U2, P23. One broker of three is upgraded, and is the controller. A topic is given local.retention.bytes=-1. Then a leader dies. On 0.3.0 it says: "the status said Healthy; then a leader was killed, and 45 s later its partition still took no write"
- `new-config-value-bars-the-way-back`: P107, U2. Every broker is upgraded, and the version is not raised. A topic is given local.retention.bytes=-1. One broker goes back. On 0.3.0 it says: "at cluster version 9 the old binary does not serve: `error: metadata entry 28 was written by a newer Shoal; upgrade this broker`"

- **Kind:** hang, and wrong answer. **Promises:** U1, U2, P107, P23, P75, P76.
- **Trigger:** at cluster version 9, with a controller of 0.3.0, a topic gets `local.retention.bytes=-1`. That is a legal value in Kafka.
  It needs no fault, and only the right to configure one topic. By the code, `local.retention.ms=-1` and a topic's creation do the same.
- **Seen:** 0.2.0 cannot read the entry.
  - One broker of three is new. The entry never commits, and nor does any later one. `shoal status` says Healthy, and every `/readyz` is 200.
    A leader that is then killed is not replaced: its partition took no write in 45 s.
  - Two of three are new (one run). The old one stays demoted. When a new one was killed, writes failed, and the status said that every partition takes writes.
  - All are new. The old binary no longer starts ("metadata entry 28 was written by a newer Shoal"), even after the config is unset.
- **Cause:** `local_limit` in `metadata/src/config/tiering.rs` turns -1 into `None`. So `tiering_conflict` finds nothing, and `check_config` in
  `controller/src/tiers.rs` returns before it looks at the version. Release 0.2.0 takes only -2.
- **Fix:** below version 10, refuse every value but -2. Test that each value which is taken at version 9 is read by the last release.
- **A second mistake:** a controller whose heartbeats are answered, but whose entry does not commit, stays in office and counts as well. It should step down, and the status should say Failing.

No fix has been tried.
