# pipelined-admin-refused-for-good

**Status:** open, tried. **Kind:** C.

**What is left:** Once an admin request has waited a second for a controller, the changes behind it on that connection are refused with REQUEST_TIMED_OUT, for as long as the connection is never empty. Nothing is lost. Let all answers come, or connect anew, and send them again. The case `raw-window-refused` is expected to fail.

**Found by:** an independent check of the fix of [given-up-change-undoes-a-later-one](bug-given-up-change-undoes-a-later-one.md), which brought it.

**How it showed.** After a cut of 2 s, all 195 changes that eight threads sent through one librdkafka client in 24 s were refused. So were 19 of a batch of 20 deletions.

**The cause.** `Gate::leave` hands a hold on to whatever follows on the connection, without end.

**The attempt.** In `4cce615` a hold is handed on for 2 s only, and held requests count against each other only by their subjects. The cases of `cases/pipelined_admin.py` hold with that.
It was taken out again, since [the fault tests did not pass with it](steady-tests.md#runs) on a machine that its host starved. Nothing points to it as their cause. It has had no independent check.
