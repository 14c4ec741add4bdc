# concurrent-changes-are-refused

**Status:** partly fixed. **Kind:** E.

**Feature:** admin. **Title:** Concurrent changes of one config can get NOT_CONTROLLER.

**What is left:** If several clients at once set sets of configs that overlap only in part, or edit one list, or make changes that destroy or grant, some get NOT_CONTROLLER. Ask again.

**Met:** in overload.

**Test:** `overlapping-changes-are-refused`.

**Found by:** an independent check of 0.3.0.

**How it showed.** Four clients set one config of a topic at once, in a cluster that is well. Of 400 changes, 44 got NOT_CONTROLLER.

**The cause.** A fenced change is probed with the first byte of its answer. If it is overtaken again, there is no byte left.

**The fix.** If one decision has set all that such a change would set, and was made after the change had arrived, the change is confirmed without being carried out. It counts as made just before that decision, so nobody can tell the difference.
A decision that sets a list has a subject which an edit lacks, so this holds for lists too.

**Why the rest stays.** A change that is overwritten only in part has no such place. Before the decision, readers have seen its other part missing. After it, it might undo what its own client has asked for since. Carrying out only the other part would tear the change.

**The tests.** The case of this name, and `concurrent-changes-of-a-list-are-refused`.
