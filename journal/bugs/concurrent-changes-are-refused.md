# concurrent-changes-are-refused

**Status:** partly fixed. **Kind:** E.

**What is left:** If several clients set `cleanup.policy` at once, or sets of configs that overlap only in part, some get NOT_CONTROLLER. Ask again.

**Met:** in overload.

**Test:** `concurrent-changes-of-a-list-are-refused`.

**Found by:** an independent check of 0.3.0.

**How it showed.** Four clients set one config of a topic at once, in a cluster that is well. Of 400 changes, 44 got NOT_CONTROLLER.

**The cause.** A fenced change is probed with the first byte of its answer. If it is overtaken again, there is no byte left.

**The fix.** If one decision has set all that such a change would set, and was made after the change had arrived, the change is confirmed without being carried out. It counts as made just before that decision, so nobody can tell the difference.
A fence does not say whether its decision replaced a list or added to it, so lists are left out.

**The tests.** The case of this name.

**The cost.** That answer waits 200 ms, as the refusal did.
