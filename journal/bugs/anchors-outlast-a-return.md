# anchors-outlast-a-return

**Status:** no fix possible. **Kind:** E.

**Feature:** failover. **Title:** A second voter that fails just as the first returns leaves no controller.

**What is left:** If a voter has exited, and a required voter fails before that voter has been back for two commits, there is no controller until the second returns, or an operator runs `shoal gone`. Nothing is lost. Restart one broker at a time, and wait until `shoal status` says that it is up. `anchors::a_voter_that_returns_stands_in_for_an_anchor_at_once` is expected to fail.

**Met:** in rare faults.

**Test:** `a_voter_that_returns_stands_in_for_an_anchor_at_once`.

**Found by:** not recorded.

[Anchors](../needless-stops.md) let two voters of three survive a power cut while the third is down. By [the argument for heirs](../heirs.md#what-no-rule-can-do), the third may then decide nothing with just one of them, until both know that it may.
No message takes no time, so this lasts for as long as P34 is promised. This is what the simulator's `has_majority` excuses.
