# blind-witness

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A leader lost power beside two partial cuts, and was never fenced. A witness that reaches too few voters stops its clocks, and so went on saying "well" on the strength of an old pong. One such word is a veto.

A pong now supports a veto for 2 s by the real clock. [The followers' word](../lost-leaders.md) would move the leader in any case. `lost_leaders::a_blind_monitor_does_not_keep_a_dead_broker_from_being_fenced` shows it. It fails with the fix taken out.
The case holds. The fix costs nothing.
