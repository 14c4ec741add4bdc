# throttle-debt

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`rebuild.bytes.per.second` was set to 1,024 and then to 100 MB, and 40 s later 5 MB had not moved. A piece was charged as time, at the rate of that moment.

The debt is now kept in bytes, and paid at the present rate. `moves::a_higher_rate_of_rebuilding_applies_at_once` shows it. It fails with the fix taken out. The case holds, and the fix costs nothing.
