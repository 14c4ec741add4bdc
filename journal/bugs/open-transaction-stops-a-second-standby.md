# open-transaction-stops-a-second-standby

**Status:** fixed. **Kind:** E.

**Found by:** an independent test of [the cuts](../mirror-cuts.md), before their release.

**How it showed.** A standby's standby took no cut while any transaction was open in its source's copies.

**The cause.** The first standby's coordinators know of no mirrored producer, so each passed for a hidden one. The model asked nobody at a standby.

**The fix.** A round does not ask about the topics that are mirrored into its source.

**The test.** The case.
