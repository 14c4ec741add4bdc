# standby-keeps-a-deleted-user

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.**

- `standby-keeps-a-deleted-user`: A user is deleted at the source while the mirror is being restarted. On 0.3.0 it says: "after the promotion the deleted user logs in and writes"
- `standby-keeps-a-password-that-was-changed`: M1, M2, M9. A password is changed while the mirror restarts. On 0.3.0 it says: "the standby takes the old password, and verify ends with 0: Compared 10 records and 0 commits in 1 partition of 1 topic. Differs as foreseen: user "billing": it has another password here; delete the user to have it copied Both sides are equ"

**The cause.** Only the running mirror knew which rights had come from the source.

**The fix.** From cluster version 11 the target notes a hash of each right before it is copied. A password's hash covers only its salt, since whoever may describe the cluster can read the notes. What went at the source before the first such note stays, and `check` lists it.

**The tests.** The cases.

**The cost.** About 100 bytes of metadata for each right.
