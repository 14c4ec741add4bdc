# pipelined-admin-refused-for-good

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fix of [given-up-change-undoes-a-later-one](given-up-change-undoes-a-later-one.md), which brought it.

**How it showed.** After a cut of 2 s, all 195 changes that eight threads sent through one librdkafka client in 24 s were refused. So were 19 of a batch of 20 deletions.

**The cause.** `Gate::leave` handed a hold on to whatever followed on the connection, without end.

**The fix.** A hold is handed on for 2 s only, and held requests count against each other only by their subjects.

**The tests.** The last line of the unit test of `gate.rs` on holds, and the cases of `cases/pipelined_admin.py`, of which `raw-window-refused` fails without the fix.

**The cost.** A request that comes up over 2 s after a long wait has ended counts as new.
