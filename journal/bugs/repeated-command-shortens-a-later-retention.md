# repeated-command-shortens-a-later-retention

**Status:** open, no time. **Kind:** A.

**What is left:** Shoal's commands repeat a change whose answer was lost, and so can undo a later one, such as a longer retention.

**Met:** in one fault.

**Test:** `repeated-command-shortens-a-later-retention`.

**Found by:** an independent check of 0.3.0.

- `repeated-command-shortens-a-later-retention`: P20, N59. The answer to `shoal topic set` of a short retention is lost. A week is then confirmed, and records are written. On 0.3.0 it says: "the command set its value twice, and ended with 0; 0 of 100 records are left"

**Cause, and a fix to try:** `change` in `client/src/changes.rs` repeats. Give each change an id. Quotas, passwords and ACLs are repeated too.

No fix has been tried.
