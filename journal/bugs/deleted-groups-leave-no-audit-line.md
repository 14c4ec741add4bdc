# deleted-groups-leave-no-audit-line

**Status:** open, no time. **Kind:** D.

**What is left:** A client that hangs up before the answer can delete a group with no line in the audit log.

**Met:** under attack.

**Test:** `deleted-groups-leave-no-audit-line`.

**Found by:** an independent check of 0.3.0.

- `deleted-groups-leave-no-audit-line`: A user deletes forty groups. It resets each connection a moment after its request, and reads no answer. On 0.3.0 it says: "38 groups were deleted, and no broker's log names 28 of them"

- **Cause.** `api/src/groups/delete_groups.rs` writes the line while it builds the answer. `Inquiries::finish` skips that for a client that has gone. `offset_delete.rs` has the same shape.
- **Fix.** Log the request when it goes in, and the outcome whoever is left to hear it.

No fix has been tried.
