# apply-that-waited-at-its-question-grants-what-no-file-does

**Status:** fixed. **Kind:** D.

**The bug,** in 0.5.0. If another operator changes the cluster while `shoal apply` waits for its yes, the old plan is carried out, and can grant what neither file does.

**Found by:** an independent check of 0.5.0.

**How it showed.** A user read a topic that both files kept from it. It breaks Q49.

**The cause.** `apply` made the steps that it had worked out before its question. Two runs could also interleave with no question at all.

**The fix.** After the question it reads the cluster again, and stops unless the changes are those that it showed. From cluster version 13 the controller also [fences each step](../safe-plans.md) by that reading. `topic move` and `topic replicas` look again after their question too.

**The test.** The case of this name fails on 0.5.0. `a_plan_is_fenced_by_anothers_change_of_what_it_rests_on_and_never_by_its_own_steps` fails without the fence.

**The cost.** Of two runs that change ACLs at the same time, one must be run again. Below version 13 two such runs can still interleave.
