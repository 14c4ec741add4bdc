# long-silent-voter-cannot-stand-in

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the fix of [crash-beside-silent-voter](crash-beside-silent-voter.md).

The first fix of [crash-beside-silent-voter](crash-beside-silent-voter.md) set anchors against a voter that had been silent for 12 s. An independent check showed the price in the case `cut-off-voter-returns`: the controller
failed as the cut healed, two voters of three answered, neither had restarted, and no controller was elected in 30 s. That broke the fourth promise, which had held there before.

That fix is undone: `silent.voter.wait.ms` is now -1, for never, unless an operator sets it. Crashes no longer need it ([heirs](../heirs.md)).
`going_on::a_voter_that_was_long_cut_off_stands_in_for_one_that_fails_as_it_returns` was expected to fail, and passes. The case holds.

**The cost** is [reboot-beside-silent-voter](reboot-beside-silent-voter.md). A default of some minutes was weighed, since a voter that is silent for so long is most often dead. It would break the same promise after a longer cut.
