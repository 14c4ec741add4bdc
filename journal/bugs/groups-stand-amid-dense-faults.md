# groups-stand-amid-dense-faults

**Status:** open, not reproduced. **Kind:** C.

**Feature:** consuming. **Title:** Groups stand for long amid dense faults.

**What is left:** Amid dense faults, classic groups have stood for up to 49 s, and a share group for 31 s. Once nobody got a closed member's partitions.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is untraced. See [the check of several deciders](../check-of-several-deciders.md) and [that of moving deciders](../check-of-moving-deciders-and-the-upgrade.md). What looked like it in `rebalance-stands-beside-a-survivor` was [that case's own mistake](rebalance-stands-five-minutes.md).
