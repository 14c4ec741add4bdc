# starved-controller

**Status:** fixed. **Kind:** E.

**Found by:** the simulator's fresh seeds.

A controller that alone was starved of CPU went on sending heartbeats, but found every report too old, and fenced nobody. A dead leader kept its partitions beyond the 15 s (seed 20021210, in [fresh-seeds](../fresh-seeds.md#after-seven-more)).
The first cure was there, but behind a setting that was off: a voter whose own jury has found a broker dead for 6 s counts the controller as lost. The setting is gone, and the rule always holds.
`a_controller_that_alone_is_too_starved_to_fence_is_replaced` shows that the leader is replaced.

That left two holes. If all voters were starved nobody was fenced, and a starved controller was not replaced for a demotion that was overdue. A starved controller now [reaches both verdicts itself](slow-voters-demote-nobody.md), on older reports that are unanimous.
The tests are named there. They go up to turns of 700 ms. Voters whose turns take seconds keep no controller at all.

**Cost.** One election, when a fence is 6 s late. The rules have run in the simulator, and the first also with many brokers on one machine.
