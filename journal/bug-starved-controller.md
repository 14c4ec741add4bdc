# starved-controller

**Status:** partly fixed. **Kind:** E.

**What is left:** If all voters are so short of CPU that every turn takes over 120 ms, nobody is fenced until that passes, and a starved controller is not replaced for a demotion that is overdue. Give the voters CPU of their own. `open_bugs::slow_voters_demote_nobody` is expected to fail.

A controller that alone was starved of CPU went on sending heartbeats, but found every report too old, and fenced nobody. A dead leader kept its partitions beyond the 15 s (seed 20021210, in [fresh-seeds](fresh-seeds.md#after-seven-more)).
The cure was there, but behind a setting that was off: a voter whose own jury has found a broker dead for 6 s counts the controller as lost.

The setting is gone, and the rule always holds. It does nothing unless a fence is overdue. Every seed now runs what users run, where four in five used to turn the setting on.
`a_controller_that_alone_is_too_starved_to_fence_is_replaced` no longer sets anything. The rule has run in the simulator and with many brokers on one machine, and not on separate machines.

**Cost.** One election, when a fence is 6 s late.
