# comma-shortens-retention

**Status:** fixed. **Kind:** A.

**Found by:** an independent check of 0.3.0.

**How it showed.** In `comma-shortens-retention`, `retention.ms=3,600s` became 3.6 seconds, and the records expired.

**The cause.** The library that reads durations takes a comma for a decimal point.

**The fix.** Every typed duration, age and size refuses a comma or a space between digits, and a point that could part thousands, as in `8.760h`. A time whose zone stands only in brackets, and was taken as local, is refused too.

**The tests.** The case, and those in `crates/shoal/src/units.rs` and `crates/client/src/position.rs`.

**The cost.** `1,5h` and `1.500s` must be written another way.
