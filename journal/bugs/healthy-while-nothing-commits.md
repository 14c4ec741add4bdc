# healthy-while-nothing-commits

**Status:** open, not reproduced. **Kind:** B.

**Feature:** admin. **Title:** A dashboard can say Healthy while the controller commits nothing.

**What is left:** While the controller commits nothing, the other brokers' dashboards and metrics say Healthy. The controller's do not, nor does `shoal status`.

**Met:** in rare faults.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

It is the rest of [controller-that-commits-nothing-is-healthy](controller-that-commits-nothing-is-healthy.md). The controller cannot tell the others by a record, so that takes a new message.
