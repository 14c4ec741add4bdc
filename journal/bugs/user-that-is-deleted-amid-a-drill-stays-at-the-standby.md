# user-that-is-deleted-amid-a-drill-stays-at-the-standby

**Status:** open, no time. **Kind:** D.

**Feature:** mirroring. **Title:** A standby keeps the passwords that its source withdrew amid a drill.

**What is left:** A user who is deleted or gets a new password at the source amid a drill keeps the old one at the standby for good, and `verify` exits with 0. After a drill, delete the users at the standby that `verify` names.

**Met:** in one fault.

**Test:** `user-that-is-deleted-amid-a-drill-stays-at-the-standby`.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One topic is promoted by force, as in the guide's drill. The source deletes one user, and changes another's password. The drill's topic is deleted and copied again, and `verify` exits with 0: it calls the deleted user a foreseen difference.
After a real promotion both read with their old passwords. Revoked ACLs do follow once the drill has ended. It breaks M2 and M9, and 0.5.0 has it too.

**The cause.** While a topic is promoted, `access::plan` (`mirror/src/plan/access.rs`) leaves users alone, and keeps only the marks of the source's present passwords. The old ones then pass for the standby's own. For an ACL that is left alone it keeps the mark.

**A fix to try.** Keep the marks of the passwords that are left alone, too.
