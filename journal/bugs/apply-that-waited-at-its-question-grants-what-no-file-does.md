# apply-that-waited-at-its-question-grants-what-no-file-does

**Status:** open, no time. **Kind:** D.

**Feature:** security. **Title:** `apply` carries out an old plan.

**What is left:** If another operator changes the cluster while `shoal apply` waits for its yes, the old plan is carried out, and can grant what neither file does.

**Met:** in one fault.

**Test:** `apply-that-waited-at-its-question-grants-what-no-file-does`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A user read a topic that both files kept from it. It breaks Q49.

**The cause,** by reading. `apply` does not look again after its question.

**A fix to try.** Have the controller fence the plan.
