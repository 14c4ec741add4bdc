# returned-rack-stays-behind-at-full-size

**Status:** open, not reproduced. **Kind:** C.

**Feature:** failover. **Title:** At three times the brief's load, a returned rack stays behind.

**What is left:** On 300 brokers from 4.5 million records a second, no broker of a returned rack was in sync within 25 s. At 24 million a fence took 16.8 s.

**Met:** in overload.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

[The run at full size](../where-the-time-goes.md) showed it on 0.5.0. It has not been run again since links, admission and [the return itself](../returning-rack.md) were changed.
