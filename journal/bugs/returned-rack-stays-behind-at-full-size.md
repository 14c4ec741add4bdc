# returned-rack-stays-behind-at-full-size

**Status:** open, not reproduced. **Kind:** C.

**Feature:** failover. **Title:** At three times the brief's load, a returned rack stays behind.

**What is left:** On 300 brokers from 4.5 million records a second, no broker of a returned rack is wholly in sync within 25 s.

**Met:** in overload.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

[The run at full size](../where-the-time-goes.md) showed it on 0.5.0. There no broker was whole, and at 24 million a fence took 16.8 s. [Now](../full-size-in-turn.md#more-load) that fence takes 1.5 s, and at 4.5 million 92% of the partitions are whole after 26 s. [Windows that stayed small](catching-up-crawls-on-far-links.md) may have been the rest. Their fix has not run at that size.
