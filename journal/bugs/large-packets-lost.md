# large-packets-lost

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A leader's packets of over 1,400 bytes stopped reaching its peers, and its partition took no write for all 40 s of the case. Its followers still talked, so it took them for
overloaded, and its pongs were small, so nobody fenced it.

[The followers' word](../lost-leaders.md) now moves it. That entry has the cost, and a first attempt that failed on real processes. `lost_leaders::writes_go_on_when_only_large_packets_are_lost` shows it. It fails with the fix taken out. The case holds.
