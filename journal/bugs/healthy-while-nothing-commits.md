# healthy-while-nothing-commits

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** The status can say Healthy while the controller commits nothing.

**What is left:** The status can say Healthy while the controller commits nothing.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [new-config-value-stops-the-controller](new-config-value-stops-the-controller.md).
