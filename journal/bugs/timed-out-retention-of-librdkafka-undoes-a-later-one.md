# timed-out-retention-of-librdkafka-undoes-a-later-one

**Status:** open, no time. **Kind:** A.

**What is left:** A change of retention that has timed out in librdkafka can undo a later one, and records then expire.

**Met:** in one fault.

**Test:** `timed-out-retention-of-librdkafka-undoes-a-later-one`.

**Found by:** an independent check of 0.3.0.

- `timed-out-retention-of-librdkafka-undoes-a-later-one`: N59, P16, P20. A client's packets are lost for some seconds, so its change to a short retention times out. It stays connected. A week is then confirmed, and records are written. In the control the client has ended by then. On 0.3.0 it says: "the change that timed out has replaced the confirmed one, and 0 of 100 records are left"

**Cause, and a fix to try:** `probe_for_change` in `api/src/fence.rs` takes an open socket for interest. Refuse an overtaken change that destroys or grants.

No fix has been tried.
