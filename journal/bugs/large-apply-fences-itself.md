# large-apply-fences-itself

**Status:** open, no time. **Kind:** B.

**Feature:** admin. **Title:** A large `shoal apply` stops midway, and blames somebody else.

**What is left:** An `apply` that changes over about 10,000 configs can stop midway, and say that somebody else has changed the cluster. Run it again.

**Met:** in one fault.

**Test:** `large-apply-fences-itself`.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** With no other client and no fault, a file gave each of 3,000 topics seven configs. After 1,889 requests `apply` ended with 1 and "Somebody else has changed configs or ACLs since this was planned". It breaks Q49. The case holds on 0.5.0, and with one config for each topic.

**The cause.** By reading. It came with [the fence of plans](../safe-plans.md). `Desk::decide` raises a step's grounds under the plan's author, but its ordinary subjects under the connection's. `Fences` folds old subjects into `forgotten` after 10,000 to 20,000 new ones, and `Plan::is_outdated` takes those of the plan's own connection for another's. The same would follow from as many ACLs or new topics, or from others' unrelated changes.
