# closed-pipe-hides-a-failing-status

**Status:** open, no time. **Kind:** B.

**What is left:** A command ends with 0 if its reader has gone, even `shoal status` of a failing cluster.

**Met:** in one fault.

**Test:** `closed-pipe-hides-a-failing-status`.

**Found by:** an independent check of 0.3.0.

- `closed-pipe-hides-a-failing-status`: P75. The cluster is Failing, and the reader of `shoal status` has gone, as `head` or `grep -q` may have. On 0.3.0 it says: "it exited with 0"

**Cause, and a fix to try:** `report` in `shoal/src/main.rs` calls every broken pipe a success. By the code, `gone` and `force-leader` then end with 0 before they act. Keep that for commands that only print records.

No fix has been tried.
