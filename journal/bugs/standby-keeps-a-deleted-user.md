# standby-keeps-a-deleted-user

**Status:** open, no time. **Kind:** D.

**What is left:** A standby keeps a user that was deleted, or a password that was changed, while no mirror ran.

**Met:** in one fault.

**Test:** `standby-keeps-a-deleted-user`, `standby-keeps-a-password-that-was-changed`.

**Found by:** an independent check of 0.3.0.

- `standby-keeps-a-deleted-user`: A user is deleted at the source while the mirror is being restarted. On 0.3.0 it says: "after the promotion the deleted user logs in and writes"
- `standby-keeps-a-password-that-was-changed`: M1, M2, M9. A password is changed while the mirror restarts. On 0.3.0 it says: "the standby takes the old password, and verify ends with 0: Compared 10 records and 0 commits in 1 partition of 1 topic. Differs as foreseen: user "billing": it has another password here; delete the user to have it copied Both sides are equ"

**Cause:** A user or an ACL that is deleted at the source while no mirror runs stays on the standby, also after its promotion. Only `check` lists it.

**A fix to try:** Note in the target which rights were copied.

No fix has been tried.
