# large-apply-fences-itself

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to the commands.

**How it showed.** With no other client and no fault, a file gave each of 3,000 topics seven configs. After 1,889 requests `apply` ended with 1 and "Somebody else has changed configs or ACLs since this was planned". It breaks Q49. The case holds on 0.5.0, and with one config for each topic.

**The cause.** By reading. It came with [the fence of plans](../safe-plans.md). `Desk::decide` raises a step's grounds under the plan's author, but its ordinary subjects under the connection's. `Fences` folds old subjects into `forgotten` after 10,000 to 20,000 new ones, and `Plan::is_outdated` takes those of the plan's own connection for another's. The same would follow from as many ACLs or new topics, or from others' unrelated changes.

**The fix.** The three fences that cover all settings, configs and ACLs are never forgotten, so a plan goes by what is known of them. `a_plan_is_fenced_after_any_number_of_other_decisions_and_not_by_them` tests that, and the case of this name failed before. The guess that 10,000 remembered subjects were plenty overlooked that each key of each topic is one.
