# tcp-blocked

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A firewall dropped TCP between a leader and the other brokers, and no write was acknowledged for all 40 s of the case. Its pongs kept it live, and its resignation went only by TCP.

[The followers' word](../lost-leaders.md) now moves it, at the cost given there. `lost_leaders::writes_go_on_when_only_tcp_is_cut` shows it. It fails with the fix taken out. The case holds.
