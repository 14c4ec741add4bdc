# user-that-is-deleted-amid-a-drill-stays-at-the-standby

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One topic was promoted by force, as in the guide's drill. The source deleted one user, and changed another's password. After the drill `verify` exited with 0, and after a real promotion both read with their old passwords. It broke M2 and M9, and 0.5.0 has it too.

**The cause.** While a topic is promoted, `access::plan` leaves users alone, and kept only the marks of the source's present passwords. The old ones then passed for the standby's own.

**The fix.** The passwords that are left alone keep their marks, as ACLs do. Those that 0.5.0 has left behind have none, so they must be deleted by hand.

**The tests.** The case, and `passwords_that_the_source_withdraws_amid_a_drill_go_once_that_has_ended`.

**The cost.** None.
